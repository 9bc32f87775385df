//! A long-lived key, while its session, its token or its PIN changes.

#[path = "support/soft_token.rs"]
mod soft_token;

use std::{env, fs, process::Command};

use cryptoki::{
    context::Pkcs11,
    session::{Session, UserType},
};
use nilvara_client::AccountKey;
use nilvara_pkcs11::KeyUri;
use nilvara_types::{Hash, SecretKey};
use soft_token::*;

const MESSAGE: Hash = Hash([7; 32]);
const CHILD_VARIABLE: &str = "NILVARA_TEST_HAS_TOKEN";

fn derive_key() -> SecretKey {
    SecretKey::derive_insecure("token", 0)
}

/// SoftHSM reads its configuration once per process, so the test runs again in a child process, and only that gets a key.
fn open_key_in_child_process() -> Option<AccountKey> {
    if env::var_os(CHILD_VARIABLE).is_some() {
        return Some(format_uri(0).parse::<KeyUri>().unwrap().open_key().unwrap());
    }
    let directory = tempfile::tempdir().unwrap();
    create_token(directory.path(), &[derive_key()]);
    let mut command = Command::new(env::current_exe().unwrap());
    command.args(["--ignored", "--exact", std::thread::current().name().unwrap()]).current_dir(&directory);
    let output = command.env(CHILD_VARIABLE, "1").env("SOFTHSM2_CONF", CONFIG_FILE_NAME).output().unwrap();
    let stdout = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success() && stdout.contains("1 passed"), "{}: {stdout}", output.status);
    None
}

fn open_other_session() -> Session {
    let module = Pkcs11::new(MODULE_PATH).unwrap();
    module.open_rw_session(module.get_slots_with_initialized_token().unwrap()[0]).unwrap()
}

fn change_pin(old_pin: &str, new_pin: &str) {
    let session = open_other_session();
    session.login(UserType::User, Some(&old_pin.into())).unwrap();
    session.set_pin(&old_pin.into(), &new_pin.into()).unwrap();
    session.logout().unwrap();
}

async fn assert_signature(key: &AccountKey) {
    assert_eq!(key.create_approval(MESSAGE).await.unwrap().signature, derive_key().sign(&MESSAGE));
}

async fn assert_failure(key: &AccountKey, expected: &str) {
    let message = key.create_approval(MESSAGE).await.unwrap_err().to_string();
    assert!(message.contains(expected) && !message.contains(PIN), "{message}");
}

#[tokio::test]
#[ignore = "needs softhsm2 and openssl"]
async fn key_logs_in_again_after_a_logout() {
    let Some(key) = open_key_in_child_process() else { return };
    assert_signature(&key).await;
    open_other_session().logout().unwrap();
    assert_signature(&key).await;
}

#[tokio::test]
#[ignore = "needs softhsm2 and openssl"]
async fn removed_token_is_reported_and_signs_again_after_its_return() {
    let Some(key) = open_key_in_child_process() else { return };
    fs::rename("tokens", "removed").unwrap();
    fs::create_dir("tokens").unwrap();
    assert_failure(&key, "the session is lost: no token matches").await;
    fs::rename("removed", "tokens").unwrap();
    assert_signature(&key).await;
}

#[tokio::test]
#[ignore = "needs softhsm2 and openssl"]
async fn rejected_pin_is_never_tried_again() {
    let Some(key) = open_key_in_child_process() else { return };
    open_other_session().logout().unwrap();
    change_pin(PIN, "another-pin");
    assert_failure(&key, "has rejected the PIN (PinIncorrect)").await;
    // A second attempt would now succeed.
    change_pin("another-pin", PIN);
    assert_failure(&key, "not tried again").await;
}

#[tokio::test]
#[ignore = "needs softhsm2 and openssl"]
async fn returned_token_signs_although_another_key_of_its_module_is_idle() {
    let Some(key) = open_key_in_child_process() else { return };
    let idle_key = open_key_in_child_process().unwrap();
    fs::rename("tokens", "removed").unwrap();
    fs::create_dir("tokens").unwrap();
    assert_failure(&key, "the session is lost").await;
    fs::rename("removed", "tokens").unwrap();
    for key in [&key, &idle_key, &key] {
        assert_signature(key).await;
    }
}
