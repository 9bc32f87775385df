//! Commands through a proxy with TLS and Basic authentication.

use std::{fs, sync::Arc};

use nilvara_client::NodeClient;
use nilvara_http::test_node::TestNode;
use rcgen::{BasicConstraints, CertificateParams, IsCa, KeyPair, date_time_ymd};
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader, copy_bidirectional},
    net::{TcpListener, TcpStream},
};
use tokio_rustls::{
    TlsAcceptor,
    rustls::{ServerConfig, pki_types::PrivateKeyDer},
};

use crate::{CommandOutput, build_command};

/// `broker:secret/@1` in Base64.
const AUTHORIZATION_LINE: &str = "authorization: Basic YnJva2VyOnNlY3JldC9AMQ==\r\n";

async fn forward_connection(acceptor: TlsAcceptor, stream: TcpStream, node_url: String) -> std::io::Result<()> {
    let mut stream = BufReader::new(acceptor.accept(stream).await?);
    if String::from_utf8_lossy(stream.fill_buf().await?).contains(AUTHORIZATION_LINE) {
        copy_bidirectional(&mut stream, &mut TcpStream::connect(node_url.trim_start_matches("http://")).await?).await?;
    } else {
        stream.write_all(b"HTTP/1.1 401 Unauthorized\r\ncontent-length: 0\r\n\r\n").await?;
    }
    stream.shutdown().await
}

/// Returns the proxy's port, and its certificate in PEM form.
async fn start_proxy(node_url: String, is_ca: IsCa, expiry_year: i32) -> (u16, String) {
    let (mut parameters, signing_key) =
        (CertificateParams::new(["127.0.0.1".into()]).unwrap(), KeyPair::generate().unwrap());
    (parameters.is_ca, parameters.not_after) = (is_ca, date_time_ymd(expiry_year, 1, 1));
    let cert = parameters.self_signed(&signing_key).unwrap();
    let key = PrivateKeyDer::Pkcs8(signing_key.serialize_der().into());
    #[expect(deprecated, reason = "ring is the only compiled provider")]
    let config = ServerConfig::builder().with_no_client_auth().with_single_cert(vec![cert.der().clone()], key);
    let acceptor = TlsAcceptor::from(Arc::new(config.unwrap()));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let port = listener.local_addr().unwrap().port();
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            tokio::spawn(forward_connection(acceptor.clone(), stream, node_url.clone()));
        }
    });
    (port, cert.pem())
}

#[tokio::test]
async fn https_verifies_the_server_and_never_prints_credentials() {
    check_https(IsCa::NoCa).await;
}

/// `openssl req -x509` creates such a certificate by default.
#[tokio::test]
async fn https_accepts_a_trusted_root_as_the_server_certificate() {
    check_https(IsCa::Ca(BasicConstraints::Unconstrained)).await;
}

async fn check_https(is_ca: IsCa) {
    let (node, directory) = (TestNode::start(), tempfile::tempdir().unwrap());
    let (port, certificate) = start_proxy(node.url(), is_ca, 4000).await;
    let (expired_port, other_certificate) = start_proxy(node.url(), is_ca, 2000).await;
    for (name, content) in [("trusted.pem", certificate), ("other.pem", other_certificate), ("empty.pem", "".into())] {
        fs::write(directory.path().join(name), content).unwrap();
    }
    let run_with_roots = async |arguments: &str, url: &str, roots_file: &str| {
        let mut command = build_command(directory.path(), arguments);
        command.env("NILVARA_NODE", url).env("SSL_CERT_FILE", roots_file).env_remove("SSL_CERT_DIR");
        let output = CommandOutput::capture(command).await;
        assert!(!output.stdout.contains("secret") && !output.stderr.contains("secret"), "{url}");
        output
    };

    let url = format!("https://broker:secret%2F%401@127.0.0.1:{port}");
    let network_id = node.genesis().compute_network_id().to_string();
    for (url, roots_file) in [(&url, "trusted.pem"), (&node.url(), "empty.pem")] {
        assert_eq!(run_with_roots("status --json", url, roots_file).await.parse_json(0)["network_id"], network_id);
    }
    assert_eq!(run_with_roots("status --help", &url, "trusted.pem").await.exit_code, 0);
    assert!(!format!("{:?}", NodeClient::new(&url).unwrap()).contains("YnJva2Vy"));
    for (url, roots_file, expected) in [
        (url.clone(), "other.pem", "invalid peer certificate"),
        (url.replace("127.0.0.1", "localhost"), "trusted.pem", "invalid peer certificate"),
        (format!("https://127.0.0.1:{expired_port}"), "other.pem", "invalid peer certificate"),
        (url.clone(), "empty.pem", "cannot set up TLS"),
        (url.replace("%401", "2"), "trusted.pem", "401 Unauthorized"),
        (url.replace("%2F", "/"), "trusted.pem", "invalid node URL"),
        (url.replace("secret", "1/secret"), "trusted.pem", "invalid node URL"),
        (url.replace("%2F", ",secret"), "trusted.pem", "invalid node URL"),
        (url.replace("https://", ""), "trusted.pem", "invalid node URL"),
    ] {
        run_with_roots("status", &url, roots_file).await.assert_failure(expected);
    }
}
