//! A loaded module, which any of its keys can initialize again. That ends all sessions, and their handles are then reused.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, anyhow};
use cryptoki::{
    context::{CInitializeArgs, CInitializeFlags, Function, Pkcs11},
    error::{Error, RvError},
    session::Session,
    slot::{Slot, TokenInfo},
};
use parking_lot::{Mutex, RwLock};

/// `C_Finalize` is undefined during another call. One that lasts this long may never return.
const CALL_TIMEOUT: Duration = Duration::from_secs(1);

/// Stays loaded until the process ends.
pub struct Module {
    context: Pkcs11,
    /// Whether this crate has initialized it. Otherwise other code in the process may have sessions.
    is_owned: bool,
    /// Counts the initializations. Every call holds the read lock.
    generation: RwLock<u64>,
}

impl Module {
    pub fn load(path: &Path) -> Result<Arc<Self>> {
        static MODULES: Mutex<BTreeMap<PathBuf, Arc<Module>>> = Mutex::new(BTreeMap::new());
        let load_module = || match MODULES.lock().entry(path.canonicalize()?) {
            Entry::Occupied(entry) => anyhow::Ok(entry.get().clone()),
            Entry::Vacant(entry) => {
                let context = Pkcs11::new(path)?;
                let is_owned = initialize_module(&context)?;
                Ok(entry.insert(Self { context, is_owned, generation: 0.into() }.into()).clone())
            }
        };
        load_module().with_context(|| format!("cannot load module {}", path.display()))
    }

    /// Has no effect while another call is blocked.
    pub fn reinitialize(&self) -> Result<()> {
        let Some(mut generation) = self.generation.try_write_for(CALL_TIMEOUT) else { return Ok(()) };
        if self.is_owned {
            *generation += 1;
            let _ = self.context.clone().finalize();
        }
        initialize_module(&self.context).map(drop)
    }

    pub fn open_session(
        self: &Arc<Self>,
        select_token: impl FnOnce(&Pkcs11) -> Result<(Slot, TokenInfo)>,
    ) -> Result<(TokenSession, TokenInfo)> {
        let generation = self.generation.read();
        let (slot, token) = select_token(&self.context)?;
        let handle = Some(self.context.open_ro_session(slot).map_err(describe_error)?);
        Ok((TokenSession { handle, module: self.clone(), generation: *generation }, token))
    }
}

/// Returns `false` if the module was initialized already.
fn initialize_module(context: &Pkcs11) -> Result<bool> {
    match context.initialize(CInitializeArgs::new(CInitializeFlags::OS_LOCKING_OK)) {
        Ok(()) => Ok(true),
        Err(Error::Pkcs11(RvError::CryptokiAlreadyInitialized, _)) => Ok(false),
        Err(error) => Err(describe_error(error)),
    }
}

pub struct TokenSession {
    /// `None` only during the drop.
    handle: Option<Session>,
    module: Arc<Module>,
    generation: u64,
}

impl TokenSession {
    pub fn is_current(&self) -> bool {
        *self.module.generation.read() == self.generation
    }

    pub fn call<T>(&self, function: impl FnOnce(&Session) -> Result<T, Error>) -> Result<T, Error> {
        let generation = self.module.generation.read();
        let handle = self.handle.as_ref().filter(|_| *generation == self.generation);
        handle.map_or(Err(Error::Pkcs11(RvError::SessionClosed, Function::Finalize)), function)
    }
}

impl Drop for TokenSession {
    /// Closing an outdated handle could close another key's session.
    fn drop(&mut self) {
        let (generation, handle) = (self.module.generation.read(), self.handle.take());
        if *generation == self.generation { drop(handle) } else { std::mem::forget(handle) }
    }
}

/// The library's own messages are whole paragraphs of the specification.
pub fn describe_error(error: Error) -> anyhow::Error {
    match error {
        Error::Pkcs11(code, function) => anyhow!("C_{function:?} has returned {code:?}"),
        error => error.into(),
    }
}
