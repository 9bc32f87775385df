# Routes without query parameters ignored unknown ones

**Found by** an independent, model-run test of clients' histories: `POST /v1/transactions?dry_run=true` settled the payment.

**Cause.** Only a handler that parsed a query checked it.

**Fix.** One middleware refuses a query on each `/v1` route whose schema has no query parameter.

**Test.** `a_route_without_query_parameters_refuses_any`.

**Cost.** A client that adds a parameter to bypass a cache gets HTTP 400.
