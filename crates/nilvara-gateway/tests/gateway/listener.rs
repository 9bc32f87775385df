use rustls::{ClientConfig, RootCertStore};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    sync::oneshot,
};

use crate::*;

#[tokio::test]
async fn a_public_address_needs_tls_and_long_tokens() {
    let node = start_node();
    assert!(get_startup_error(&node, &"t".repeat(32), &["--listen", "0.0.0.0:0"]).await.contains("unencrypted"));
    let arguments = ["--listen", "0.0.0.0:0", "--allow-plaintext"];
    assert!(get_startup_error(&node, &"t".repeat(31), &arguments).await.contains("at least 32"));
}

#[tokio::test]
async fn https_needs_a_private_key_file_and_an_unexpired_certificate_and_serves_both_http_versions() {
    let (node, directory) = (start_node(), tempfile::tempdir().unwrap());
    let certified = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    let [certificate_path, key_path] =
        ["certificate", "key"].map(|name| format!("{}/{name}", directory.path().display()));
    let arguments = ["--tls-certificate", &certificate_path, "--tls-key", &key_path];
    let mut parameters = rcgen::CertificateParams::new(["127.0.0.1".into()]).unwrap();
    parameters.not_after = rcgen::date_time_ymd(2020, 1, 1);
    fs::write(&certificate_path, parameters.self_signed(&certified.signing_key).unwrap().pem()).unwrap();
    fs::write(&key_path, certified.signing_key.serialize_pem()).unwrap();
    for (mode, expected) in [(0o644, "has mode 644"), (0o640, "has expired")] {
        fs::set_permissions(&key_path, std::os::unix::fs::PermissionsExt::from_mode(mode)).unwrap();
        assert!(get_startup_error(&node, TOKEN, &arguments).await.contains(expected), "{expected}");
    }
    fs::write(&certificate_path, certified.cert.pem()).unwrap();
    let gateway = TestGateway::start_with(&node, TOKEN, &arguments).await;
    assert!(gateway.build_request(Method::GET, "/v1/balances").send().await.is_err());
    for (protocol, version) in [("h2", reqwest::Version::HTTP_2), ("http/1.1", reqwest::Version::HTTP_11)] {
        let mut roots = RootCertStore::empty();
        roots.add(certified.cert.der().clone()).unwrap();
        #[expect(deprecated, reason = "the tests have only one provider")]
        let mut config = ClientConfig::builder().with_root_certificates(roots).with_no_client_auth();
        config.alpn_protocols = vec![protocol.into()];
        let http = reqwest::Client::builder().tls_backend_preconfigured(config).no_proxy().build().unwrap();
        let https_gateway = TestGateway { http, url: gateway.url.replace("http", "https").into(), ..gateway.clone() };
        let response = https_gateway.build_request(Method::GET, "/v1/balances").send().await.unwrap();
        assert_eq!((response.status().as_u16(), response.version()), (200, version));
    }
}

#[tokio::test]
async fn an_oversized_body_is_refused_before_it_arrives() {
    let node = start_node();
    let gateway = TestGateway::start(&node).await;
    let (mut stream, mut response) = (TcpStream::connect(&gateway.url["http://".len()..]).await.unwrap(), [0; 12]);
    let header =
        format!("POST /v1/payment-lists HTTP/1.1\r\nAuthorization: Bearer {TOKEN}\r\nContent-Length: 1048577\r\n\r\n");
    stream.write_all(header.as_bytes()).await.unwrap();
    stream.read_exact(&mut response).await.unwrap();
    assert_eq!(&response, b"HTTP/1.1 413");
}

#[tokio::test]
async fn a_shutdown_answers_waiting_requests() {
    let node = start_node();
    let (other_gateway, gateway) =
        (TestGateway::start(&node).await, bind_gateway(create_wallet(&node, 0), TOKEN, &[]).await.unwrap());
    let (sender, receiver) = oneshot::channel::<()>();
    let client = TestGateway { url: format!("http://{}", gateway.get_local_address()).into(), ..other_gateway.clone() };
    let stop_gateway = async {
        wait_until(async || other_gateway.get_json("/v1/payments/order").await.1["status"] == "pending").await;
        drop(sender);
    };
    let (shutdown, body) = (async { drop(receiver.await) }, create_body(7));
    let (response, ..) = tokio::join!(client.post_payment("order", &body, "120s"), gateway.run(shutdown), stop_gateway);
    assert_eq!(response.0, 202);
}

#[tokio::test]
async fn a_connection_beyond_the_limit_is_refused() {
    let node = start_node();
    let gateway = TestGateway::start_with(&node, TOKEN, &["--max-connections", "1"]).await;
    let other_client = TestGateway { http: create_http_client(&gateway.url).unwrap().0, ..gateway.clone() };
    let (mut stream, mut response) = (TcpStream::connect(&gateway.url["http://".len()..]).await.unwrap(), [0; 12]);
    stream
        .write_all(format!("GET /metrics HTTP/1.1\r\nAuthorization: Bearer {TOKEN}\r\n\r\n").as_bytes())
        .await
        .unwrap();
    stream.read_exact(&mut response).await.unwrap();
    let get_status =
        async || other_client.build_request(Method::GET, "/metrics").send().await.map(|response| response.status());
    wait_until(async || get_status().await.is_ok_and(|status| status == 429)).await;
    drop(stream);
    wait_until(async || get_status().await.is_ok_and(|status| status == 200)).await;
}

#[tokio::test]
async fn a_connection_without_a_token_gets_few_responses() {
    let node = start_node();
    let gateway = TestGateway::start(&node).await;
    for (token, expected_range) in [("invalid", 100..=101), (TOKEN, 150..=150)] {
        let (mut stream, mut response_count) = (TcpStream::connect(&gateway.url["http://".len()..]).await.unwrap(), 0);
        let request = format!("HEAD /metrics HTTP/1.1\r\nAuthorization: Bearer {token}\r\n\r\n");
        while response_count < 150
            && stream.write_all(request.as_bytes()).await.is_ok()
            && stream.read(&mut [0; 1_024]).await.is_ok_and(|length| length > 0)
        {
            response_count += 1;
        }
        assert!(expected_range.contains(&response_count), "{token}: {response_count}");
    }
}
