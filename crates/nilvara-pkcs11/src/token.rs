//! The session with a token: its login, its key, and its recovery after a failure.

use std::{
    env,
    fs::File,
    io::{self, Read},
    os::unix::fs::PermissionsExt,
    path::Path,
    sync::{Arc, OnceLock},
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use cryptoki::{
    context::Pkcs11,
    error::{Error, RvError},
    mechanism::{
        Mechanism,
        eddsa::{EddsaParams, EddsaSignatureScheme},
    },
    object::{Attribute, AttributeType, KeyType, ObjectClass, ObjectHandle},
    session::UserType,
    slot::{Slot, TokenInfo},
    types::AuthPin,
};
use nilvara_client::{ExternalSigner, SignerError, SignerFactory};
use nilvara_types::{Hash, PublicKey, Signature, SignatureClaim};

use crate::{
    KeyUri,
    module::{Module, TokenSession, describe_error},
};

const PIN_VARIABLE: &str = "NILVARA_PKCS11_PIN";
const MAX_PIN_FILE_BYTES: u64 = 4_096;

struct Pin {
    /// `None` if neither a file nor the environment has one.
    value: Option<AuthPin>,
    /// Set once the token has rejected it, so that this process never logs in again.
    rejection: OnceLock<()>,
}

pub struct TokenSigner {
    /// Has the serial number of the first token, so that no other one receives the PIN.
    uri: KeyUri,
    pin: Arc<Pin>,
    public_key: PublicKey,
    /// With the private key's handle. `None` after a failure.
    session: Option<(TokenSession, ObjectHandle)>,
}

impl TokenSigner {
    pub fn open(uri: KeyUri) -> Result<Self, SignerError> {
        let open_signer = || {
            let mut signer = Self {
                pin: Pin { value: read_pin(&uri)?, rejection: OnceLock::new() }.into(),
                uri,
                public_key: PublicKey::default(),
                session: None,
            };
            let (session, private_key) = signer.open_key_session(false)?;
            signer.public_key = find_public_key(&session, &signer.uri)?;
            // No known input has this hash, so the signature authorizes nothing.
            let message = Hash([0; 32]);
            let signature = sign_in_session(&session, private_key, &message)?;
            let claim = SignatureClaim { key: signer.public_key, message, signature };
            ensure!(claim.is_valid(), "the private key does not belong to public key {}", claim.key);
            Ok(Self { session: Some((session, private_key)), ..signer })
        };
        open_signer().map_err(convert_failure)
    }

    fn open_key_session(&mut self, has_failed: bool) -> Result<(TokenSession, ObjectHandle)> {
        ensure!(
            self.pin.rejection.get().is_none(),
            "the token has rejected the PIN, which is not tried again; correct it and restart this process"
        );
        let (session, token) = open_session(&self.uri, has_failed)?;
        self.uri.serial = Some(token.serial_number().into());
        if token.login_required() {
            self.log_in(&session, &token)?;
        }
        let private_key = find_key(&session, &self.uri, ObjectClass::PRIVATE_KEY)?;
        Ok((session, private_key))
    }

    fn log_in(&mut self, session: &TokenSession, token: &TokenInfo) -> Result<()> {
        ensure!(!token.user_pin_locked(), "the PIN of token {:?} is locked", token.label());
        // This also stops a supervisor that restarts a process with a wrong PIN.
        ensure!(
            !token.user_pin_final_try(),
            "one more wrong PIN would lock token {:?}, so none was tried; log in once with the vendor's tool",
            token.label()
        );
        let pin = self.pin.value.as_ref();
        ensure!(
            pin.is_some() || token.protected_authentication_path(),
            "token {:?} needs a PIN; add pin-source=file:PATH to the URI, or set {PIN_VARIABLE}",
            token.label()
        );
        match session.call(|handle| handle.login(UserType::User, pin)) {
            Ok(()) | Err(Error::Pkcs11(RvError::UserAlreadyLoggedIn, _)) => Ok(()),
            Err(Error::Pkcs11(code @ (RvError::PinIncorrect | RvError::PinInvalid | RvError::PinLenRange), _)) => {
                self.pin.rejection.get_or_init(|| ());
                bail!("token {:?} has rejected the PIN ({code:?}); further wrong PINs can lock it", token.label())
            }
            Err(error) => Err(describe_error(error)),
        }
    }
}

impl ExternalSigner for TokenSigner {
    fn public_key(&self) -> PublicKey {
        self.public_key
    }

    /// After a failure, tries once more in a new session.
    fn sign_message(&mut self, message: &Hash) -> Result<Signature, SignerError> {
        if let Some((session, private_key)) = &self.session
            && let Ok(signature) = sign_in_session(session, *private_key, message)
        {
            return Ok(signature);
        }
        // If another key has initialized the module again, doing so once more would end that key's new session.
        let has_failed = self.session.take().is_none_or(|(session, _)| session.is_current());
        let new_session = self.open_key_session(has_failed).context("the session is lost").map_err(convert_failure)?;
        let (session, private_key) = self.session.insert(new_session);
        sign_in_session(session, *private_key, message).map_err(convert_failure)
    }

    fn create_factory(&self) -> Option<SignerFactory> {
        let (uri, pin, public_key) = (self.uri.clone(), self.pin.clone(), self.public_key);
        Some(Arc::new(move || Box::new(Self { uri: uri.clone(), pin: pin.clone(), public_key, session: None })))
    }
}

/// Does not log in.
pub fn read_public_key(uri: &KeyUri) -> Result<PublicKey> {
    find_public_key(&open_session(uri, false)?.0, uri)
}

/// Errors omit the file's path, which could be a misplaced PIN.
fn read_pin(uri: &KeyUri) -> Result<Option<AuthPin>> {
    let text = match &uri.pin_file {
        Some(path) => read_pin_file(path).context("cannot read the file in pin-source")?,
        None => match env::var_os(PIN_VARIABLE) {
            Some(value) => value.into_string().map_err(|_| anyhow!("{PIN_VARIABLE} is not UTF-8"))?,
            None => return Ok(None),
        },
    };
    let pin = text.trim_start_matches('\u{feff}').trim_end_matches(['\r', '\n']);
    ensure!(!pin.is_empty() && !pin.contains('\n'), "the PIN is empty or has several lines, so it was not tried");
    Ok(Some(pin.into()))
}

fn read_pin_file(path: &Path) -> Result<String> {
    let file = File::open(path)?;
    let mode = file.metadata()?.permissions().mode() & 0o777;
    ensure!(mode & 0o077 == 0, "it has mode {mode:o}, so other users can access it; run chmod 600 on it");
    let text = io::read_to_string(file.take(MAX_PIN_FILE_BYTES + 1))?;
    ensure!(text.len() as u64 <= MAX_PIN_FILE_BYTES, "it has over {MAX_PIN_FILE_BYTES} bytes");
    Ok(text)
}

/// Some modules find a reconnected token only after `C_Finalize` and `C_Initialize`, so a failure is followed by those.
fn open_session(uri: &KeyUri, has_failed: bool) -> Result<(TokenSession, TokenInfo)> {
    let module = Module::load(&uri.module_path)?;
    let open_session = || module.open_session(|context| select_token(context, uri));
    if !has_failed && let Ok(opened) = open_session() {
        return Ok(opened);
    }
    module.reinitialize()?;
    open_session()
}

fn select_token(module: &Pkcs11, uri: &KeyUri) -> Result<(Slot, TokenInfo)> {
    let is_selected = |token: &TokenInfo| {
        let fields = [
            (&uri.token_label, token.label()),
            (&uri.manufacturer, token.manufacturer_id()),
            (&uri.model, token.model()),
            (&uri.serial, token.serial_number()),
        ];
        token.token_initialized()
            && fields.iter().all(|(expected, actual)| expected.as_ref().is_none_or(|text| text == actual))
    };
    let slots = module.get_slots_with_token().map_err(describe_error)?.into_iter();
    let slots = slots.filter(|slot| uri.slot_id.is_none_or(|id| id == slot.id()));
    // An unreadable token in another slot must not hide the selected one.
    let tokens = slots.filter_map(|slot| Some((slot, module.get_token_info(slot).ok().filter(is_selected)?)));
    match <[_; 1]>::try_from(Vec::from_iter(tokens)) {
        Ok([selected]) => Ok(selected),
        Err(tokens) if tokens.is_empty() => bail!("no token matches the URI; check that it is connected"),
        Err(tokens) => bail!("{} tokens match the URI, expected 1; add token= or serial=", tokens.len()),
    }
}

fn find_key(session: &TokenSession, uri: &KeyUri, class: ObjectClass) -> Result<ObjectHandle> {
    let mut template = vec![Attribute::Class(class), Attribute::KeyType(KeyType::EC_EDWARDS)];
    template.extend(uri.object_label.clone().map(Attribute::Label));
    template.extend(uri.object_id.clone().map(Attribute::Id));
    let kind = if class == ObjectClass::PRIVATE_KEY { "private" } else { "public" };
    match session.call(|handle| handle.find_objects(&template)).map_err(describe_error)?[..] {
        [handle] => Ok(handle),
        ref handles => bail!("{} Ed25519 {kind} keys match the URI, expected 1; check object= and id=", handles.len()),
    }
}

fn find_public_key(session: &TokenSession, uri: &KeyUri) -> Result<PublicKey> {
    let handle = find_key(session, uri, ObjectClass::PUBLIC_KEY)?;
    match &session.call(|session| session.get_attributes(handle, &[AttributeType::EcPoint])).map_err(describe_error)?[..]
    {
        [Attribute::EcPoint(point)] => decode_point(point),
        _ => bail!("the public key has no CKA_EC_POINT"),
    }
}

/// Some tokens wrap the 32 bytes in a DER OCTET STRING.
fn decode_point(point: &[u8]) -> Result<PublicKey> {
    let bytes = point.strip_prefix(&[0x04, 32]).filter(|bytes| bytes.len() == 32).unwrap_or(point);
    let key = bytes.try_into().map(PublicKey);
    let key = key.map_err(|_| anyhow!("CKA_EC_POINT has {} bytes, expected 32 or 34 for Ed25519", point.len()))?;
    key.check_validity()?;
    Ok(key)
}

fn sign_in_session(session: &TokenSession, private_key: ObjectHandle, message: &Hash) -> Result<Signature> {
    let mechanism = Mechanism::Eddsa(EddsaParams::new(EddsaSignatureScheme::Pure));
    let bytes = session.call(|handle| handle.sign(&mechanism, private_key, &message.0)).map_err(describe_error)?;
    bytes[..].try_into().map(Signature).map_err(|_| anyhow!("the signature has {} bytes, expected 64", bytes.len()))
}

fn convert_failure(error: anyhow::Error) -> SignerError {
    SignerError::Failed(format!("PKCS#11: {error:#}"))
}

#[cfg(test)]
mod tests {
    use nilvara_types::SecretKey;

    use super::*;

    #[test]
    fn point_is_decoded_with_or_without_der_header() {
        let key = SecretKey::derive_insecure("point", 0).public_key();
        assert_eq!(decode_point(&key.0).unwrap(), key);
        assert_eq!(decode_point(&[&[4, 32][..], &key.0].concat()).unwrap(), key);
        assert!(decode_point(&[4; 59]).unwrap_err().to_string().contains("59 bytes"));
    }
}
