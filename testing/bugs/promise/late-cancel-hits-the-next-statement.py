"""A cancel request that the gateway has already finished with cancels the session's next statement.

Promise (docs/guides/clients.md): cancel requests work as in PostgreSQL's protocol. Drivers and poolers wait for the cancel's connection to
close before they use the session again.

Steps: 4,000 times, cancel an idle session, wait until that is done, and run a statement of 2 ms. A few other clients keep the
gateway busy.
Expected: no statement is cancelled, as in PostgreSQL.
Got: some get 57014. The gateway closes the cancel's connection before the session's own thread has seen the cancel.
"""

import threading

from harness import Cluster, Postgres, attempt, verdict


def cancelled(server):
    done = threading.Event()

    def work(connection):
        while not done.is_set():
            attempt(
                connection, "SELECT length(repeat(md5(g::text), 20)) FROM generate_series(1, 200) g WHERE g < 0; " * 20
            )

    for _ in range(4):
        threading.Thread(target=work, args=(server.connect(),), daemon=True).start()
    db, count = server.connect(), 0
    for _ in range(4000):
        db.cancel_safe()
        count += str(attempt(db, "SELECT pg_sleep(0.002)")).startswith("57014")
    done.set()
    return count


expected, got = cancelled(Postgres()), cancelled(Cluster("--sources", "a", "--workers", "2"))
verdict(got <= expected, f"{got} of 4000 later statements were cancelled, and {expected} in PostgreSQL")
