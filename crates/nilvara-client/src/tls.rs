//! The TLS settings of requests to nodes.

use std::sync::{Arc, LazyLock};

use rustls::{
    CertificateError, ClientConfig, ConfigBuilder, DigitallySignedStruct, Error, RootCertStore, SignatureScheme,
    WantsVerifier,
    client::{
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
        verify_server_name,
    },
    crypto::ring,
    pki_types::{CertificateDer, ServerName, UnixTime},
    server::ParsedCertificate,
};

type SharedTlsConfig = LazyLock<Result<ClientConfig, Error>>;

/// Reads the root certificates once per process, at the first `https` URL.
pub(crate) static HTTPS_CONFIG: SharedTlsConfig = LazyLock::new(|| {
    let builder = create_tls_builder()?;
    let verifier = Verifier(rustls_platform_verifier::Verifier::new(builder.crypto_provider().clone())?);
    Ok(builder.dangerous().with_custom_certificate_verifier(Arc::new(verifier)).with_no_client_auth())
});
/// Keeps the HTTP library from reading root certificates for an `http` URL.
pub(crate) static ROOTLESS_CONFIG: SharedTlsConfig =
    LazyLock::new(|| Ok(create_tls_builder()?.with_root_certificates(RootCertStore::empty()).with_no_client_auth()));

#[expect(deprecated, reason = "ring lacks post-quantum key exchange, but the peer links already depend on it")]
fn create_tls_builder() -> Result<ConfigBuilder<ClientConfig, WantsVerifier>, Error> {
    ClientConfig::builder_with_provider(Arc::new(ring::default_provider())).with_safe_default_protocol_versions()
}

/// Also accepts a trusted root as the server's own certificate, as OpenSSL does. `openssl req -x509` creates such a one.
#[derive(Debug)]
struct Verifier(rustls_platform_verifier::Verifier);

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        server_name: &ServerName<'_>,
        ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        match self.0.verify_server_cert(certificate, intermediates, server_name, ocsp_response, now) {
            // The library checks the validity period before it returns this error.
            Err(Error::InvalidCertificate(CertificateError::Other(cause)))
                if matches!(cause.0.downcast_ref(), Some(webpki::Error::CaUsedAsEndEntity))
                    && rustls_native_certs::load_native_certs().certs.contains(certificate) =>
            {
                verify_server_name(&ParsedCertificate::try_from(certificate)?, server_name)?;
                Ok(ServerCertVerified::assertion())
            }
            result => result,
        }
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.0.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.0.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.supported_verify_schemes()
    }
}
