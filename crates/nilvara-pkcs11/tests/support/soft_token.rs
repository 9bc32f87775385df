//! A SoftHSM token in a test's directory. Needs Debian's `softhsm2` and `openssl`.

use std::{fs, os::unix::fs::PermissionsExt, path::Path, process::Command};

use nilvara_types::SecretKey;

pub const MODULE_PATH: &str = "/usr/lib/softhsm/libsofthsm2.so";
pub const CONFIG_FILE_NAME: &str = "softhsm2.conf";
pub const PIN: &str = "pin-4711-secret";
/// The PKCS#8 encoding of an Ed25519 key, up to its seed.
const PKCS8_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// Creates the token `broker` with `keys` under the labels `key0`, `key1` and so on, and the file `pin`.
pub fn create_token(directory: &Path, keys: &[SecretKey]) {
    fs::create_dir(directory.join("tokens")).unwrap();
    fs::write(directory.join(CONFIG_FILE_NAME), format!("directories.tokendir = {}/tokens\n", directory.display()))
        .unwrap();
    write_pin_file(directory, PIN);
    run_tool(directory, &format!("softhsm2-util --init-token --free --label broker --pin {PIN} --so-pin 0000"));
    for (index, key) in keys.iter().enumerate() {
        fs::write(directory.join("key.der"), [PKCS8_PREFIX, &key.to_seed()].concat()).unwrap();
        run_tool(directory, "openssl pkey -inform DER -in key.der -out key.pem");
        run_tool(
            directory,
            &format!("softhsm2-util --import key.pem --token broker --pin {PIN} --label key{index} --id 0{index}"),
        );
    }
}

pub fn write_pin_file(directory: &Path, pin: &str) {
    fs::write(directory.join("pin"), format!("{pin}\n")).unwrap();
    fs::set_permissions(directory.join("pin"), fs::Permissions::from_mode(0o600)).unwrap();
}

/// The URI is valid in the token's directory.
pub fn format_uri(key_index: usize) -> String {
    format!("pkcs11:token=broker;object=key{key_index}?module-path={MODULE_PATH}&pin-source=file:pin")
}

fn run_tool(directory: &Path, command_line: &str) {
    let mut words = command_line.split(' ');
    let mut command = Command::new(words.next().unwrap());
    command.args(words).current_dir(directory).env("SOFTHSM2_CONF", CONFIG_FILE_NAME);
    let output = command.output().expect("softhsm2 and openssl are installed");
    assert!(output.status.success(), "{command_line}: {output:?}");
}
