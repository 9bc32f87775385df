# Two keys of one PKCS#11 module never signed again after an outage

**Found by** an independent, model-run test of reports and the gateway.

**Symptom.** The gateway answered `unknown` until its restart, and stayed ready.

**Cause.** The module was initialized again only without sessions, and the idle key kept its dead one.

**Fix.** Any failing key initializes the module again, under a lock that excludes other calls. Sessions of an earlier generation are neither used nor closed. Cost: the module's other keys log in again.

**Test.** `returned_token_signs_although_another_key_of_its_module_is_idle`.
