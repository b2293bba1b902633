# A URL's `sslrootcert` was ignored

**How it showed.** With `sslmode=require` and another authority's certificate, Freshet logged in to a server that libpq refuses.

**Cause.** The URL's parameters went to pgjdbc, whose names are libpq's and whose rules are not. It reads the file only under `verify-ca` and `verify-full`, has no
revocation lists, and takes only RSA keys in PKCS #8.

**Fix.** Raising `require` to `verify-ca` would have mended one case of the kind. `LibpqTls` instead makes the sockets by the rules of libpq's `initialize_SSL`. It differs in two ways. A file that is named and missing
fails the login, where libpq goes on unchecked: Freshet connects from many machines, and the file may be missing on just one. And under `prefer` a refused certificate does not lead to a second try without TLS.
So `~/.postgresql/root.crt`, which may be there for another server, counts only from `require` up.

**Test.** `LibpqTlsTest` gives each URL to `psql` and to Freshet.

**Cost.** A source whose URL names a wrong or missing file stops connecting until `ALTER SOURCE ... SET`.
