//! The TLS 1.3 configuration. Each end proves that it holds an Ed25519 key, sent as a raw public key (RFC 7250).

use std::{io, sync::Arc};

use nilvara_types::NetworkId;
use quinn_proto::crypto::rustls::{HandshakeData, QuicClientConfig, QuicServerConfig};
use ring::{rand::SystemRandom, signature::Ed25519KeyPair};
use rustls::{
    DigitallySignedStruct, DistinguishedName, Error, SignatureScheme,
    client::{
        AlwaysResolvesClientRawPublicKeys, Resumption,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    },
    crypto::{WebPkiSupportedAlgorithms, verify_tls13_signature_with_raw_key},
    pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime},
    server::{
        AlwaysResolvesServerRawPublicKeys,
        danger::{ClientCertVerified, ClientCertVerifier},
    },
    sign::CertifiedKey,
    version::TLS13,
};

use crate::{NodeKey, wire::frame::WIRE_VERSION};

/// The length of the `SubjectPublicKeyInfo` of an Ed25519 key, which ends with the key.
const KEY_INFO_BYTES: usize = 44;
/// Ends the ALPN name of a link on which both ends decode [parity datagrams](super::parity).
const PARITY_SUFFIX: &str = "/parity";

/// The local end of every handshake.
pub struct Identity {
    pub node_key: NodeKey,
    pub client_config: Arc<QuicClientConfig>,
    pub server_config: Arc<QuicServerConfig>,
}

impl Identity {
    pub fn generate(network_id: NetworkId) -> io::Result<Self> {
        Self::build_configs(network_id, &[PARITY_SUFFIX, ""]).map_err(io::Error::other)
    }

    /// The ALPN names end with `suffixes`, in the order of preference.
    pub(super) fn build_configs(
        network_id: NetworkId,
        suffixes: &[&str],
    ) -> Result<Self, Box<dyn std::error::Error + Send + Sync>> {
        #[expect(deprecated, reason = "links carry only public data, so they need no post-quantum key exchange")]
        let provider = Arc::new(rustls::crypto::ring::default_provider());
        let document = Ed25519KeyPair::generate_pkcs8(&SystemRandom::new()).or(Err(Error::FailedToGetRandomBytes))?;
        let key =
            provider.key_provider.load_private_key(PrivatePkcs8KeyDer::from(document.as_ref().to_vec()).into())?;
        let key_info = CertificateDer::from(key.public_key().ok_or("the link key has no public key")?.to_vec());
        let node_key = parse_node_key(&key_info)?;
        let certified_key = Arc::new(CertifiedKey::new(vec![key_info], key));
        let verifier = Arc::new(KeyVerifier(provider.signature_verification_algorithms));
        // The handshake fails unless both ends have the same wire version and network id.
        let protocols = suffixes.iter().map(|suffix| format!("nilvara/{WIRE_VERSION}/{network_id}{suffix}"));
        let protocols = Vec::from_iter(protocols.map(String::into_bytes));

        let mut client = rustls::ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(verifier.clone())
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(certified_key.clone())));
        (client.alpn_protocols, client.resumption) = (protocols.clone(), Resumption::disabled());
        let mut server = rustls::ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(verifier)
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(certified_key)));
        (server.alpn_protocols, server.send_tls13_tickets) = (protocols, 0);
        Ok(Self { node_key, client_config: Arc::new(client.try_into()?), server_config: Arc::new(server.try_into()?) })
    }
}

fn parse_node_key(key_info: &[u8]) -> Result<NodeKey, Error> {
    let key = key_info.last_chunk().filter(|_| key_info.len() == KEY_INFO_BYTES);
    key.copied().ok_or(rustls::CertificateError::BadEncoding.into())
}

/// Returns the other end's key once the handshake is complete.
pub fn get_remote_key(connection: &quinn_proto::Connection) -> Option<NodeKey> {
    let key_infos = connection.crypto_session().peer_identity()?.downcast::<Vec<CertificateDer>>().ok()?;
    parse_node_key(key_infos.first()?).ok()
}

/// Returns whether the handshake has agreed on parity datagrams.
pub fn supports_parity(connection: &quinn_proto::Connection) -> bool {
    let data = connection.crypto_session().handshake_data().and_then(|data| data.downcast::<HandshakeData>().ok());
    data.and_then(|data| data.protocol).is_some_and(|name| name.ends_with(PARITY_SUFFIX.as_bytes()))
}

/// Accepts any Ed25519 key that has signed the handshake, because peers are anonymous.
#[derive(Debug)]
struct KeyVerifier(WebPkiSupportedAlgorithms);

/// Implements the methods that the two verifier traits have in common.
macro_rules! implement_signature_methods {
    () => {
        fn verify_tls12_signature(
            &self,
            _message: &[u8],
            _key_info: &CertificateDer<'_>,
            _signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(rustls::PeerIncompatible::Tls13RequiredForQuic.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key_info: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            verify_tls13_signature_with_raw_key(message, &key_info.as_ref().into(), signature, &self.0)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for KeyVerifier {
    fn verify_server_cert(
        &self,
        key_info: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _server_name: &ServerName<'_>,
        _ocsp_response: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        parse_node_key(key_info).map(|_| ServerCertVerified::assertion())
    }

    implement_signature_methods!();
}

impl ClientCertVerifier for KeyVerifier {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key_info: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        parse_node_key(key_info).map(|_| ClientCertVerified::assertion())
    }

    implement_signature_methods!();
}
