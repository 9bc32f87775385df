# Followers waited silently on HTTP 401 and 403

Found on real processes by an independent, model-run test of suspicions from a reading of the code.

**Symptom.** After a change of the password or the allowlist, they delivered nothing and raised nothing.

**Cause.** A proxy's error page counted as a retryable transport error.

**Fix.** A 4xx status without an API error, other than 408 and 429, is a permanent refusal. A follower raises it once every
node has refused for 10 s.

**Tried.** Raising at the first refusal let one 403 or 404 during a reload of the proxy end the follower.

**Test.** `lasting_refusal_of_a_proxy_is_an_error` and `brief_refusal_does_not_end_a_follower`, in both SDKs.

**Cost.** A proxy that refuses for over 10 s ends the follower.
