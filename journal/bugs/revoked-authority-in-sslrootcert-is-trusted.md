# Certificates that libpq refuses were trusted

**Found by** a model testing PostgreSQL sources (`security/revoked-authority-in-sslrootcert-is-trusted`, and three leads).

**How it showed.** With the usual bundle of a root and an intermediate in `sslrootcert`, a server passed although the root had revoked the intermediate. So did an expired self-signed certificate, and a file with only an intermediate. `sslnegotiation=direct` was taken without `sslmode=require`.

**Cause.** Every certificate of the file became one of Java's trust anchors. An anchor is only a name and a key: its dates, constraints and revocation are never looked at. For OpenSSL only a self-signed certificate ends a chain, and it is checked too. This was the [second bug](sslrootcert-is-ignored.md) from taking Java's rules for libpq's.

**Fix.** `Authorities` makes anchors only of self-signed certificates that are valid now, and then validates the chain a second time with the root inside the path. That gives its basic, length and name constraints for nothing. It adds what OpenSSL asks and Java doesn't: a server's purpose on every certificate, keys of 2,048 bits, and no SHA-1.

Reading the driver's check of the host's name beside libpq's gave three more: a common name that counts beside other addresses, the last of several common names, and `*` within a label. `LibpqHostNames` replaces it. An empty `sslcrldir` switched revocation off, where libpq refuses.

Sinks into PostgreSQL share all this. Kafka's `sslrootcert` had the same anchors, and now uses `Authorities`.

**Wrong guesses.** I expected libpq to refuse a root that has revoked itself. The test's libpq took it. Freshet checks the root's own list too, so that case left the test.
Kafka's `DefaultSslEngineFactory.getTrustManagers` looks made for this, but the type of its parameter is private to its package, so `BrokerTls` is a factory of its own.
I also made `~/.postgresql/root.crt` count under `sslmode=prefer`, and took that back. There libpq goes on without TLS when it refuses a certificate, so the check protects nothing, and a file for another server would have stopped a source.

**Test.** `ServerCertificatesTest` has a real server show 21 chains to `psql` and to Freshet. `UrlsTest` has the negotiation.

**Cost.** A second validation for each connection. A source or sink whose `sslrootcert` has only an intermediate, or whose chain has a small key or SHA-1, stops connecting until that is mended.

**Later.** A model testing the fix found that a self-signed server's key usage went unchecked, since Java checks nothing of an anchor. The test has that now. It also found that a root which is signed with MD5 is refused, though libpq takes it. That comes of putting the root into the path, and was left.
