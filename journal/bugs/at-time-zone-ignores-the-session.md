# AT TIME ZONE ignores the session's zone

**How it showed.** In Kolkata, `AT TIME ZONE 'IST'` was Israel's time. In Moscow, `MSK` had its latest meaning at any date. `TZ`
gave `UTC` in the zone `GMT`.

**Cause.** `timezone` was not among the calls that are given the zone. An abbreviation of the session's zone kept only its last
offset. Every zone without an offset was taken for UTC.

**Fix.** `timezone` gets the zone. An abbreviation whose offset has changed is a zone of its own, built from its region's history,
which also replaces the special case for `MSK`. Only a zone whose abbreviation is `UTC` is taken for UTC.

**Test.** Lines of `sessions.sql`.

**Cost.** Sessions in `GMT` no longer share plans with those in UTC. The name in a POSIX setting such as `FOO-3` is still no
abbreviation.
