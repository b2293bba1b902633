# The shipped Prometheus file sent a superuser's password in clear

**Found by** a model reading the manual against its promises.

**How it showed.** `deploy/prometheus.yml` scraped two remote gateways with Basic authentication and no scheme, which means HTTP. A gateway beyond loopback refuses that, but only after the password has crossed the network. A comment said to add `https`.

**Cause.** The file was written for a cluster on loopback, and then given remote names.

**Fix.** It has `scheme: https` and the authority's `ca.crt`. Prometheus verifies by default, so with the certificates that gateways make up the scrape fails, and sends nothing.

**Test.** `AlertsTest.theConfigurationSendsItsPasswordOnlyToVerifiedGateways` looks at the file's lines, and `promtool` checks its syntax. No real Prometheus has scraped with it.

**Cost.** Whoever copies the file needs `freshet certificate`. A copy that is in use doesn't change, so the changelog says to mend it and to change that password.
