//! Key, genesis and node configuration files, valid and invalid.

use std::{
    fmt::Debug,
    fs::{self, Permissions},
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

use nilvara_config::*;
use nilvara_types::{Currency, Genesis, OpeningBalance, Profile, SecretKey, Signer};
use tempfile::TempDir;

const MINIMAL_CONFIG: &str =
    "genesis_file = 'genesis.json'\nkey_file = '/etc/node.key'\ndata_directory = 'data'\nhash_rate = 100\n";

fn create_path(file_name: &str) -> (TempDir, PathBuf) {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join(file_name);
    (directory, path)
}

#[track_caller]
fn assert_error<T: Debug>(result: Result<T, FileError>, path: &Path, expected_cause: &str) {
    let error = result.unwrap_err();
    assert_eq!(error.path, path);
    assert!(error.cause.contains(expected_cause), "{error} does not contain {expected_cause:?}");
}

fn create_genesis(profile: Profile) -> (Genesis, Vec<OpeningBalance>) {
    let key = SecretKey::derive_insecure("founder", 0).public_key();
    let balances = vec![OpeningBalance { account: key, asset: 1, amount: (1 << 53) + 1 }];
    let (currencies, founders) = ([Currency { code: "USD".into(), decimals: 2 }], vec![Signer { key, weight: 1 }]);
    let mut parameters = profile.to_parameters();
    parameters.risk_bound = parameters.risk_bound.next_up();
    (Genesis::new("Zürich \"1\"", 1, parameters, &currencies, founders, &balances), balances)
}

#[test]
fn key_file_is_private_and_never_overwritten() {
    let ((_directory, path), key) = (create_path("node.key"), SecretKey::generate());
    assert_error(read_key_file(&path), &path, "No such file");
    write_key_file(&path, &key).unwrap();
    assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
    assert_error(write_key_file(&path, &SecretKey::generate()), &path, "exists");
    assert_eq!(read_key_file(&path).unwrap().to_seed(), key.to_seed());
    for mode in [0o640, 0o604, 0o620] {
        fs::set_permissions(&path, Permissions::from_mode(mode)).unwrap();
        assert_error(read_key_file(&path), &path, "chmod 600");
    }
}

#[test]
fn invalid_key_file_names_the_cause_but_not_the_seed() {
    let ((_directory, path), key) = (create_path("node.key"), SecretKey::derive_insecure("key", 0));
    write_key_file(&path, &key).unwrap();
    let (text, seed) = (fs::read_to_string(&path).unwrap(), hex::encode(key.to_seed()));
    for (content, expected_cause) in [
        (String::new(), "not a key file"),
        (format!("\"{seed}\""), "not a key file"),
        (text.replace('}', ""), "not a key file"),
        (text.replace("\"version\": 1", "\"version\": 2"), "version is 2"),
        (text.replace(&seed, &seed[..62]), "64 hexadecimal digits"),
        (text.replace(&seed, &"0".repeat(64)), "address does not match seed"),
    ] {
        fs::write(&path, content).unwrap();
        assert_error(read_key_file(&path), &path, expected_cause);
        assert!(!read_key_file(&path).unwrap_err().cause.contains(&seed[..16]));
    }
}

#[test]
fn genesis_round_trip_preserves_the_network_id() {
    let (_directory, path) = create_path("genesis.json");
    for (genesis, balances) in Profile::ALL.map(create_genesis) {
        write_genesis(&path, &genesis, &balances).unwrap();
        assert_eq!(read_genesis(&path).unwrap().compute_network_id(), genesis.compute_network_id());
        assert_eq!(read_opening_balances(&path, &genesis).unwrap(), balances);
    }
}

#[test]
fn invalid_genesis_names_the_cause() {
    let ((_directory, path), (genesis, balances)) = (create_path("genesis.json"), create_genesis(Profile::Fast));
    write_genesis(&path, &genesis, &balances).unwrap();
    let text = fs::read_to_string(&path).unwrap();
    for (content, expected_cause) in [
        (text.replace("\"version\": 2", "\"version\": 9"), "version is 9"),
        (text.replace("vote_reward", "vote_rewards"), "unknown field `vote_rewards`"),
        (text.replace("\"nv1", "\"nv1q"), "invalid address"),
        (String::new(), "EOF"),
    ] {
        fs::write(&path, content).unwrap();
        assert_error(read_genesis(&path), &path, expected_cause);
    }
}

#[test]
fn altered_truncated_or_missing_balances_are_refused() {
    let ((_directory, path), (genesis, mut balances)) = (create_path("genesis.json"), create_genesis(Profile::Fast));
    let balances_path = get_balances_path(&path);
    balances[0].amount += 1;
    write_genesis(&path, &genesis, &balances).unwrap();
    assert_error(read_opening_balances(&path, &genesis), &balances_path, "opening_balances_hash");
    fs::write(&balances_path, u32::MAX.to_le_bytes()).unwrap();
    assert_error(read_opening_balances(&path, &genesis), &balances_path, "length");
    fs::remove_file(&balances_path).unwrap();
    assert_error(read_opening_balances(&path, &genesis), &balances_path, "No such file");
}

#[test]
fn minimal_config_has_safe_defaults_and_resolved_paths() {
    let (directory, path) = create_path("node.toml");
    for content in [MINIMAL_CONFIG.to_owned(), format!("\u{feff}{}", MINIMAL_CONFIG.replace('\n', "\r\n"))] {
        fs::write(&path, content).unwrap();
        let config = NodeConfig::read(&path).unwrap();
        assert_eq!(config.genesis_file, directory.path().join("genesis.json"));
        assert_eq!(config.data_directory, directory.path().join("data"));
        assert_eq!(config.key_file, Path::new("/etc/node.key"));
        assert!(config.api.listen_address.ip().is_loopback());
        assert_eq!(config.storage.retained_heights, None);
    }
}

#[test]
fn the_removed_reference_hash_rate_names_its_replacement() {
    let (_directory, path) = create_path("node.toml");
    fs::write(&path, format!("{MINIMAL_CONFIG}[consensus]\nreference_hash_rate = 5000")).unwrap();
    let error = NodeConfig::read(&path).unwrap_err();
    assert!(format!("{error:?}").contains("nilvara parameters approve"), "{error:?}");
}

#[test]
fn config_round_trip_preserves_optional_settings() {
    let (_directory, path) = create_path("node.toml");
    let sections = "[consensus]\npropose_eagerly = false\n[storage]\nretained_heights = 500";
    fs::write(&path, format!("{MINIMAL_CONFIG}{sections}")).unwrap();
    NodeConfig::read(&path).unwrap().write(&path).unwrap();
    let config = NodeConfig::read(&path).unwrap();
    assert_eq!((config.storage.retained_heights, config.hash_rate), (Some(500), 100.0));
}

#[test]
fn served_accounts_allow_comments_and_name_an_invalid_line() {
    let (_directory, path) = create_path("served.txt");
    let address = nilvara_types::SecretKey::derive_insecure("served", 0).public_key();
    fs::write(&path, format!("\u{feff}# customers\r\n\r\n {address} # treasury\r\n")).unwrap();
    assert_eq!(nilvara_config::read_served_accounts(&path).unwrap(), [address]);
    fs::write(&path, format!("{address}\n{address}x\n")).unwrap();
    assert!(nilvara_config::read_served_accounts(&path).unwrap_err().cause.starts_with("line 2: "));
}

#[test]
fn invalid_config_names_the_cause() {
    let (_directory, path) = create_path("node.toml");
    for (content, expected_cause) in [
        (MINIMAL_CONFIG.replace("100", "-1"), "hash_rate is -1"),
        (MINIMAL_CONFIG.replace("100", "nan"), "hash_rate is NaN"),
        (MINIMAL_CONFIG.replace("100", "inf"), "hash_rate is inf"),
        (MINIMAL_CONFIG.replace("hash_rate = 100", ""), "missing field `hash_rate`"),
        (format!("{MINIMAL_CONFIG}[storage]\nretained_height = 1"), "unknown field `retained_height`"),
        (format!("{MINIMAL_CONFIG}[storage]\nsegment_bytes = 64"), "segment_bytes is 64, expected 32768 to"),
        (format!("{MINIMAL_CONFIG}[api]\nlisten_address = '7420'"), "invalid socket address"),
        (format!("{MINIMAL_CONFIG}[consensus]\ncheckpoint = 'abc'"), "64 hexadecimal digits"),
        (format!("{MINIMAL_CONFIG}[consensus]\nrestart_timeout = '3s'"), "unknown field `restart_timeout`"),
        (format!("{MINIMAL_CONFIG}[consensus]\nsign_without_margin = true"), "no longer exists"),
    ] {
        fs::write(&path, content).unwrap();
        assert_error(NodeConfig::read(&path), &path, expected_cause);
    }
}

#[test]
fn byte_order_mark_is_accepted() {
    let add_mark = |path: &Path| fs::write(path, format!("\u{feff}{}", fs::read_to_string(path).unwrap())).unwrap();
    let ((_directory, path), key) = (create_path("file"), SecretKey::generate());
    write_key_file(&path, &key).unwrap();
    add_mark(&path);
    assert_eq!(read_key_file(&path).unwrap().to_seed(), key.to_seed());

    let (genesis, balances) = create_genesis(Profile::Fast);
    write_genesis(&path, &genesis, &balances).unwrap();
    add_mark(&path);
    assert_eq!(read_genesis(&path).unwrap(), genesis);

    fs::write(&path, MINIMAL_CONFIG).unwrap();
    add_mark(&path);
    assert_eq!(NodeConfig::read(&path).unwrap().hash_rate, 100.0);
}

#[test]
fn a_duration_that_overflows_is_an_error() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("node.toml");
    for name in [
        "ledger.verification_delay",
        "ledger.min_transaction_age",
        "network.vote_flush_interval",
        "network.transaction_flush_interval",
    ] {
        std::fs::write(&path, format!("{name} = '18446744073709551615s1000000000ns'")).unwrap();
        let error = nilvara_config::NodeConfig::read(&path).unwrap_err();
        assert!(error.to_string().contains("digits per integer"), "{error}");
    }
}

#[test]
fn comma_before_three_digits_is_ambiguous_in_a_table_that_may_have_decimal_commas() {
    let ((_directory, path), (mut genesis, _)) = (create_path("amounts.csv"), create_genesis(Profile::ALL[0]));
    genesis.currencies.push(Currency { code: "JPY".into(), decimals: 0 });
    for (content, expected) in [
        ("asset;amount\nJPY;500,000\n", None),
        ("asset\tamount\nJPY\t500,250\nUSD\t12\n", None),
        ("asset,amount\nJPY,\"500,000\"\nUSD,\"1250,500\"\n", None),
        ("asset;amount\nJPY;500,000\nUSD;12.50\nUSD;12,50\n", None),
        ("asset,amount\nJPY,\"500,000\"\n", Some(500_000)),
        ("asset\tamount\nJPY\t500,000\nUSD\t$1,250.50\n", Some(500_000)),
        ("asset;amount\nJPY;150000,000\n", Some(150_000)),
    ] {
        fs::write(&path, content).unwrap();
        let result = read_table(&path, &["asset", "amount"], &[], |row| row.parse_funds(&genesis));
        match expected {
            Some(amount) => assert_eq!(result.unwrap()[0].1, amount, "{content}"),
            None => assert_error(result, &path, "is ambiguous; write 500"),
        }
    }
}
