package io.freshet.checker.trial;

import io.freshet.checker.cluster.Pause;
import io.freshet.checker.judge.Promise;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/** Transactions of several statements, which the source may have to check or run again. */
final class Transactions {
    private static final String SOURCE = "orders";
    private static final int ACCOUNTS = 4;
    private static final int TELLERS = 6;
    private static final int SCANNED_ROWS = 200_000;
    private static final int ROUNDS = 12;

    private Transactions() {}

    /**
     * Tellers read a balance, alone or joined to a view or to another source, and write back one more. Each also notes
     * what it read, so in any serial order an account's notes count up from 0.
     */
    static void readThenWrite(Scene scene) throws IOException {
        String accounts = scene.table(SOURCE, "accounts", "id int PRIMARY KEY, balance int");
        String notes = scene.table(SOURCE, "notes", "ticket bigint PRIMARY KEY, account int, seen int");
        String fees = scene.table("carriers", "fees", "fee int PRIMARY KEY");
        Session admin = scene.session(0);
        admin.require(
                "INSERT INTO %s SELECT g, 0 FROM generate_series(1, %d) g".formatted(accounts, ACCOUNTS),
                "INSERT INTO " + fees + " VALUES (0)");
        List<String> reads = List.of(
                "SELECT balance FROM " + accounts,
                "SELECT balance + fee FROM %s, %s".formatted(accounts, scene.view("fees", "SELECT fee FROM " + fees)),
                "SELECT balance + fee FROM %s, %s".formatted(accounts, fees));
        Tickets tickets = new Tickets();
        try (Loops loops = new Loops()) {
            for (int i = 0; i < TELLERS; i++) {
                Teller teller =
                        new Teller(scene.session(i % 2), scene.stage.random().split(), accounts, notes, tickets);
                String read = reads.get(i % reads.size());
                loops.add(20, () -> teller.deposit(read));
            }
            Storm.around(scene, SOURCE);
        }
        tickets.judge(scene, notes, admin.persist("SELECT ticket FROM " + notes));
        List<String> odd = admin.persist("""
                SELECT id, balance, count(ticket), count(DISTINCT seen) FROM %s LEFT JOIN %s ON account = id
                GROUP BY id, balance HAVING balance <> count(ticket) OR balance <> count(DISTINCT seen)""".formatted(accounts, notes));
        scene.check(
                Promise.SERIALIZABLE,
                odd.isEmpty(),
                "deposits were overwritten (account, balance, deposits, balances that they read): " + Answer.of(odd));
    }

    private record Teller(Session session, SplittableRandom random, String accounts, String notes, Tickets tickets) {
        void deposit(String read) {
            int account = random.nextInt(ACCOUNTS) + 1;
            String ticket = tickets.next();
            // SERIALIZABLE refuses a writer that joins the fees of another source.
            String level = read.contains(",") ? "REPEATABLE READ" : "SERIALIZABLE";
            Answer answer = session.attemptAll(
                    random.nextBoolean() ? "BEGIN" : "BEGIN ISOLATION LEVEL " + level, read + " WHERE id = " + account);
            if (answer.isOk() && !answer.rows().isEmpty()) {
                String seen = answer.rows().getFirst();
                String note = "INSERT INTO %s VALUES (%s, %d, %s)";
                String undone = "SAVEPOINT s; %s; UPDATE %s SET balance = -1 WHERE id = %d"
                        .formatted(note.formatted(notes, "-" + ticket, account, seen), accounts, account);
                boolean isSound = random.nextBoolean()
                        || session.attemptAll(undone, "ROLLBACK TO s").isOk();
                if (isSound
                        && session.attemptAll(
                                        "UPDATE %s SET balance = %s + 1 WHERE id = %d"
                                                .formatted(accounts, seen, account),
                                        note.formatted(notes, ticket, account, seen))
                                .isOk()) {
                    tickets.answered(ticket, session.attempt("COMMIT"));
                    return;
                }
            }
            session.attempt("ROLLBACK");
        }
    }

    /**
     * A consumer finds a queue empty, and changes none of its rows. A write elsewhere makes its commit run again, and
     * meanwhile a job arrives. Nobody has seen that job, so it must still be there, untouched.
     */
    static void changeNothing(Scene scene) throws IOException {
        String queue = scene.table(SOURCE, "queue", "ticket bigint PRIMARY KEY, is_taken boolean DEFAULT false");
        String scanned = scene.table(SOURCE, "scanned", "id int PRIMARY KEY, note text");
        Session consumer = scene.session(0);
        Session producer = scene.session(1);
        producer.require("INSERT INTO %s SELECT g, 'order ' || g FROM generate_series(1, %d) g"
                .formatted(scanned, SCANNED_ROWS));
        List<String> changes = List.of(
                "DELETE FROM " + queue,
                "DELETE FROM " + queue + " WHERE ticket > 0",
                "UPDATE " + queue + " SET is_taken = true",
                "SAVEPOINT s; TRUNCATE " + queue + "; ROLLBACK TO s");
        Tickets tickets = new Tickets();
        List<String> found = new ArrayList<>();
        for (int round = 0; round < ROUNDS; round++) {
            String job = tickets.next();
            consumer.require("BEGIN", "SELECT * FROM " + queue, changes.get(round % changes.size()));
            long start = System.nanoTime();
            consumer.require("SELECT count(*) FROM " + scanned + " WHERE note LIKE '%77%'");
            Duration scan = Duration.ofNanos(System.nanoTime() - start);
            producer.require("UPDATE " + scanned + " SET note = note || '.' WHERE id = 77");
            CompletableFuture<Answer> commit = Scene.aside(() -> consumer.attempt("COMMIT"));
            Pause.millis(scan.toMillis() / 4);
            tickets.answered(job, producer.attempt("INSERT INTO %s (ticket) VALUES (%s)".formatted(queue, job)));
            commit.join();
            if (round == ROUNDS / 2) {
                Storm.over(scene, List.of(node -> node.leader() && node.source().equals(SOURCE)));
            }
            found.addAll(producer.persist("SELECT ticket FROM " + queue + " WHERE NOT is_taken"));
            producer.persist("DELETE FROM " + queue);
        }
        tickets.judge(scene, queue, found);
    }

    /** Query strings set a variable and store it, while other writes make the gateway run them again. */
    static void replays(Scene scene) throws IOException {
        String counters = scene.table(SOURCE, "counters", "id int PRIMARY KEY, n bigint");
        String stamps = scene.table(SOURCE, "stamps", "ticket bigint PRIMARY KEY, who text, n bigint");
        Session admin = scene.session(0);
        admin.require("INSERT INTO " + counters + " VALUES (1, 0)");
        String stamp = "SET app.who = '%1$s'; INSERT INTO " + stamps
                + " SELECT %1$s, current_setting('app.who'), n FROM " + counters;
        Tickets tickets = new Tickets();
        try (Loops loops = new Loops()) {
            for (int gateway = 0; gateway < 2; gateway++) {
                Session counter = scene.session(gateway);
                Session stamper = scene.session(gateway);
                loops.add(5, () -> counter.attempt("UPDATE " + counters + " SET n = n + 1"));
                loops.add(20, () -> {
                    String ticket = tickets.next();
                    stamper.attempt("SET app.who = 'nobody'");
                    Answer answer = stamper.attempt(stamp.formatted(ticket));
                    tickets.answered(ticket, answer);
                    scene.check(
                            Promise.SERIALIZABLE, !answer.state().equals("40001"), "one query string got " + answer);
                });
            }
            Storm.around(scene, SOURCE);
        }
        tickets.judge(scene, stamps, admin.persist("SELECT ticket FROM " + stamps));
        List<String> wrong = admin.persist("SELECT ticket, who FROM " + stamps + " WHERE who <> ticket::text");
        scene.check(Promise.SERIALIZABLE, wrong.isEmpty(), "writes lost the SET before them: " + Answer.of(wrong));
    }
}
