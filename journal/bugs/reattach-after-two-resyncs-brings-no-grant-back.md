# `REATTACH` brings no grant back after two moves

Open. Script: `promise/reattach-after-two-resyncs-brings-no-grant-back.py`. **Found by** a model testing the fixes of PostgreSQL sources.

**How it showed.** After two `RESYNC`s onto other databases, `REATTACH` mended the views, and the role still got `42501`. 0.4.0 kept grants by name.

**Cause.** `Upstream.namesake` remembers only the table just before, whose grants had already lapsed.

No fix has been tried.
