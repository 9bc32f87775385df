# Behind nginx, a follower of 128 addresses delivered nothing

Found on real processes by an independent, model-run test of reported problems.

**Symptom.** nginx answered 414, and the follower retried silently.

**Cause.** The URL exceeded nginx's default of 8 KB, and the error page counted as retryable.

**Fix.** `deploy/nginx.conf` allows 64 KiB, and a lasting 414 is an error.

**Test.** `lasting_refusal_of_a_proxy_is_an_error` in both SDKs. `test_nginx_configuration_admits_the_url_of_512_addresses`
reads the file; the finder's script ran it in nginx.

**Cost.** An installed configuration must be updated.
