# The gateway started with an expired certificate, or a TLS key that every user could read

- **Found by** an independent, model-run [check of the gateway](../gateway-check.md).
- **Cause.** It checked only that the key fits the certificate.
- **Fix.** It refuses both. A group may read the key, as on Debian. Cost: a secret that is mounted with mode 644 needs another mode.
- **Test.** `https_needs_a_private_key_file_and_an_unexpired_certificate_and_serves_both_http_versions`.
