# A crash loop fired no critical alert

- **Found by** an independent, model-run test of the leads. A node started 15 times in 240 s.
- **Cause.** Each successful scrape reset one alert's `for`, and each failed one the other's.
- **Fix.** `NilvaraFinalityWithheld` keeps the last value across failed scrapes. `NilvaraNodeRestarting` fires on three outages in five minutes, which also covers the warnings that such a loop resets.
- **Cost.** The rules need Prometheus 2.26.
- **Test.** The second case of `deploy/alerts.test.yml`.
