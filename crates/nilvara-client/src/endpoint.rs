//! A node's URL, with its credentials.

use std::{sync::Arc, time::Duration};

use crate::{
    RequestError,
    tls::{HTTPS_CONFIG, ROOTLESS_CONFIG},
};
use base64::prelude::{BASE64_STANDARD, Engine};
use percent_encoding::percent_decode_str;
use reqwest::{
    Url,
    header::{AUTHORIZATION, HeaderMap, HeaderValue},
    redirect::Policy,
};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// Shorter than the server's idle timeout, so that no request uses a connection that the server is closing.
const POOL_IDLE_TIMEOUT: Duration = Duration::from_secs(15);

/// Returns an HTTP client that sends the credentials in `url_text`, and the URL without them.
pub fn create_http_client(url_text: &str) -> Result<(reqwest::Client, Arc<str>), RequestError> {
    let mut url = Url::parse(url_text).map_err(|_| RequestError::InvalidUrl)?;
    let headers = HeaderMap::from_iter(build_authorization(&url).map(|value| (AUTHORIZATION, value)));
    url.set_username("").and(url.set_password(None)).map_err(|()| RequestError::InvalidUrl)?;
    let tls_config = match url.scheme() {
        // An unescaped `/`, `?` or `#` has moved part of a password out of the credentials.
        _ if url.as_str().contains(['@', '?', '#']) => return Err(RequestError::InvalidUrl),
        "http" => &ROOTLESS_CONFIG,
        "https" => &HTTPS_CONFIG,
        _ => return Err(RequestError::InvalidUrl),
    };
    let http = reqwest::Client::builder()
        .tls_backend_preconfigured(tls_config.as_ref().map_err(convert_setup_error)?.clone())
        .default_headers(headers)
        .redirect(Policy::none())
        .no_proxy()
        .connect_timeout(CONNECT_TIMEOUT)
        .pool_idle_timeout(POOL_IDLE_TIMEOUT)
        .build()
        .map_err(convert_setup_error)?;
    Ok((http, url.as_str().trim_end_matches('/').into()))
}

fn build_authorization(url: &Url) -> Option<HeaderValue> {
    let credentials = format!("{}:{}", url.username(), url.password().unwrap_or_default());
    (credentials != ":").then(|| {
        let encoded = BASE64_STANDARD.encode(Vec::from_iter(percent_decode_str(&credentials)));
        let mut value = HeaderValue::try_from(format!("Basic {encoded}")).expect("Base64 is valid in a header");
        value.set_sensitive(true);
        value
    })
}

fn convert_setup_error(error: impl ToString) -> RequestError {
    RequestError::TlsSetup(error.to_string())
}
