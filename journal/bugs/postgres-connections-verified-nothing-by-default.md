# Connections to PostgreSQL verified nothing by default

**Found by** a model reading the manual.

**How it showed.** By reading: a source or a sink took libpq's `prefer`, so whoever answered at its address could ask for the password in plain text, and get or supply the rows. MySQL and Kafka were verified by default.

**Fix.** A new URL with no `sslmode`, whose host is not on loopback, is stored with `verify-full` and the JDK's authorities, or with `verify-ca` if it names its own. `channel_binding=require` is as good. Stored URLs go on as they were, since an upgrade must stop no source.

**Test.** `UrlsTest.aDistantServerIsVerifiedUnlessItsUrlSaysOtherwise`.

**Cost.** A statement for a distant server without such a certificate needs a parameter more, and its error says which. So does the export of an older one.

## The other defaults that were weighed

None of these was changed.

| Default | Verdict |
| --- | --- |
| Gateways make up a certificate | An HTTP client refuses it unless its user switches the check off. A SQL client decides for itself, and never sends its password. A relay that hides channel binding looks just like a client that lacks it, and requiring it would shut those clients out. |
| Failed logins are not limited | As in PostgreSQL. Behind a proxy a guesser and a pool with yesterday's password send the same, so any limit lets a stranger lock a role out. A delay alone stops nobody who has two connections. A weak password can still be guessed, so this stays among the known issues. |
| A token works until it expires | It is the issuer's signed word for that long. With the issuer out of reach, a withdrawn key looks like a kept one, and the hour bounds that. |
| Certificates last ten years | A node also has to prove the cluster's secret. A stolen key is retired by a new authority. |
| Row-level policies don't apply | No such table is followed until its owner gives the role `BYPASSRLS`, and nobody but a superuser reads it until a grant. |
| Dropped values stay on disk, and a folder's backup has the secret | No statement reads them, and both folders are closed to all but their owner, who has the cluster file anyway. |
