package io.freshet.checker.trial;

import io.freshet.checker.cluster.Node;
import io.freshet.checker.cluster.Pause;
import io.freshet.checker.judge.Promise;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;

/** Changes to tables, while other clients write to them. Any step may be refused, but none may be lost. */
final class Migrations {
    private static final String SOURCE = "carriers";
    private static final String COLUMNS = "id bigint PRIMARY KEY, x int";
    private static final int ROUNDS = 10;
    /** How long a statement may wait for a node that is away. */
    private static final Map<String, String> BRIEF = Map.of("options", "-c statement_timeout=8s");

    private Migrations() {}

    /** Transactions copy a table into a new one and drop it, under a writer that follows them. */
    static void copyAndDrop(Scene scene) throws IOException {
        AtomicReference<String> table = new AtomicReference<>(scene.table(SOURCE, "moved", COLUMNS));
        Session admin = scene.session(0);
        Session writer = scene.session(1);
        List<Node> controllers = scene.nodes(node -> node.role().equals("controller"));
        Tickets tickets = new Tickets();
        int moves = 0;
        try (Loops loops = new Loops()) {
            loops.add(150, () -> {
                String ticket = tickets.next();
                tickets.answered(ticket, writer.attempt("INSERT INTO %s VALUES (%s)".formatted(table.get(), ticket)));
            });
            for (int round = 0; round < ROUNDS; round++) {
                Pause.millis(scene.stage.random().nextInt(400, 700));
                String next = SOURCE + "." + Scene.unique("moved");
                scene.tidy("DROP TABLE IF EXISTS " + next);
                Answer answer = admin.attemptAll(
                        "BEGIN",
                        "CREATE TABLE %s (%s)".formatted(next, COLUMNS),
                        "INSERT INTO %s SELECT * FROM %s".formatted(next, table.get()),
                        "DROP TABLE " + table.get());
                if (!answer.isOk()) {
                    admin.attempt("ROLLBACK");
                    continue;
                }
                answer = sendAcrossPause(scene, round % 2 == 0 ? controllers : List.of(), admin, "COMMIT");
                if (answer.isOk()
                        || (answer.isUnknown()
                                && admin.attempt("SELECT FROM " + next).isOk())) {
                    table.set(next);
                    moves++;
                }
            }
        }
        Scene.require(moves > 0, "no migration committed");
        tickets.judge(scene, "a table that moved " + moves + " times", admin.persist("SELECT id FROM " + table.get()));
    }

    /** Another client takes a name that a transaction has used, which then rolls back through its savepoints. */
    static void savepoints(Scene scene) throws IOException {
        Session other = scene.session(1);
        for (int depth = 1; depth <= 3; depth++) {
            Session session = scene.session(0);
            String contested = SOURCE + "." + Scene.unique("contested");
            String filled = SOURCE + "." + Scene.unique("filled");
            String undone = SOURCE + "." + Scene.unique("undone");
            scene.tidy("DROP TABLE IF EXISTS " + String.join(", ", contested, filled, undone));
            String create = "CREATE TABLE %s (" + COLUMNS + ")";
            session.require(
                    "BEGIN",
                    create.formatted(contested),
                    create.formatted(filled),
                    "INSERT INTO " + filled + " VALUES (1)");
            for (int i = 0; i < depth; i++) {
                session.require("SAVEPOINT s" + i);
            }
            session.require(create.formatted(undone));
            if (depth > 1) {
                other.require(create.formatted(contested));
            }
            for (int i = depth - 1; i >= 0; i--) {
                session.attempt("ROLLBACK TO s" + i);
            }
            // The driver hides the tag, and the COMMIT of a failed or ended transaction is no error.
            boolean isCommitted = session.attemptAll("SAVEPOINT last", "COMMIT").isOk();
            session.close();
            Scene.require(isCommitted || depth > 1, "a transaction with no rival did not commit");
            Answer rows = other.attempt("SELECT id FROM " + filled);
            scene.check(
                    Promise.SAVED_ONCE,
                    isCommitted == rows.rows().equals(List.of("1")),
                    "%s committed: %s, and its table has %s".formatted(session, isCommitted, rows));
            scene.check(
                    Promise.CATALOG,
                    !other.attempt("SELECT FROM " + undone).isOk(),
                    undone + " exists, though it was rolled back");
        }
    }

    /** A column or its table is dropped and made again while a gateway is paused, which wakes to a write. */
    static void pastPausedGateway(Scene scene) throws IOException {
        String table = scene.table(SOURCE, "remade", COLUMNS);
        Session admin = scene.session(0);
        Session writer = scene.session(1);
        List<Node> gateway = scene.named(scene.gateways.get(1).name());
        int judged = 0;
        for (int round = 1; round <= 2 * ROUNDS; round++) {
            String remake = remake(table, round % 3 == 0);
            String write = upsert(table, round);
            writer.persist(upsert(table, -round));
            AtomicReference<CompletableFuture<Answer>> written = new AtomicReference<>();
            scene.whilePaused(gateway, () -> {
                admin.require(remake);
                written.set(Scene.aside(() -> writer.attempt(write)));
                Pause.millis(100);
            });
            if (written.get().join().isOk()) {
                judged++;
                checkWritten(scene, admin, table, remake, round);
            }
        }
        Scene.require(judged > 0, "no write was acknowledged");
    }

    /** In a storm, tables and columns are made again through one gateway, and at once written through the other. */
    static void inStorm(Scene scene) throws IOException {
        List<String> tables = new ArrayList<>();
        AtomicInteger judged = new AtomicInteger();
        try (Loops loops = new Loops()) {
            for (int i = 0; i < 4; i++) {
                String table = scene.table(SOURCE, "remade", COLUMNS);
                tables.add(table);
                String remake = remake(table, i < 2);
                Session admin = scene.session(i % 2);
                Session writer = scene.session(1 - i % 2);
                AtomicInteger values = new AtomicInteger();
                loops.add(100, () -> {
                    int value = values.incrementAndGet();
                    Answer remade = admin.attempt(remake);
                    if (remade.isUnknown()) {
                        Pause.seconds(2);
                    } else if (writer.attempt(upsert(table, value)).isOk()) {
                        judged.addAndGet(remade.isOk() ? 1 : 0);
                        checkWritten(scene, admin, table, remake + " got " + remade, value);
                    } else {
                        Pause.seconds(2);
                    }
                });
            }
            Storm.around(scene, SOURCE);
        }
        Scene.require(judged.get() > 0, "no change was followed by a write");
        scene.stage.say(judged + " changes were followed by a write");
        for (String table : tables) {
            Answer answer = scene.session(1).retry(upsert(table, 0));
            scene.check(
                    Promise.RECOVERS, answer.isOk(), "after the storm, a write to " + table + " still gets " + answer);
        }
    }

    /** A table and a column are made again while a gateway is cut off with the source, to which it goes on writing. */
    static void pastCutOffGateway(Scene scene) throws IOException {
        String remade = scene.table(SOURCE, "remade", COLUMNS);
        String altered = scene.table(SOURCE, "altered", COLUMNS);
        List<String> tables = List.of(remade, altered);
        Session writer = scene.session(scene.gateways.get(1), BRIEF);
        tables.forEach(table -> writer.persist("INSERT INTO " + table + " VALUES (1, 1) ON CONFLICT DO NOTHING"));
        String gateway = scene.gateways.get(1).name();
        Map<String, Answer> writes = new TreeMap<>();
        scene.whileIsolated(
                scene.nodes(node -> node.source().equals(SOURCE) || node.name().equals(gateway)), () -> {
                    List<CompletableFuture<Answer>> changes = tables.stream()
                            .map(table -> {
                                Session admin = scene.session(scene.gateways.getFirst(), BRIEF);
                                String remake = remake(table, table.equals(remade));
                                return Scene.aside(() -> admin.attempt(remake));
                            })
                            .toList();
                    for (int i = 0; i < tables.size(); i++) {
                        Answer change = changes.get(i).join();
                        scene.stage.say("the change to " + tables.get(i) + " got " + change);
                        Answer write = writer.attempt("INSERT INTO " + tables.get(i) + " VALUES (2, 2)");
                        if (!change.isUnknown()) {
                            writes.put(tables.get(i), write);
                        }
                    }
                });
        scene.awaitReady();
        Session reader = scene.session(0);
        writes.forEach((table, write) -> {
            if (!write.isUnknown()) {
                scene.checkRows(
                        Promise.SAVED_ONCE,
                        "after a write that got %s, %s".formatted(write, table),
                        write.isOk() ? List.of("2") : List.of(),
                        reader.persist("SELECT x FROM " + table + " WHERE id = 2"));
            }
        });
    }

    private static String remake(String table, boolean isWhole) {
        return isWhole
                ? "DROP TABLE %1$s; CREATE TABLE %1$s (%2$s)".formatted(table, COLUMNS)
                : "ALTER TABLE " + table + " DROP COLUMN x, ADD COLUMN x bigint";
    }

    private static String upsert(String table, int value) {
        return "INSERT INTO %1$s VALUES (1, %2$d) ON CONFLICT (id) DO UPDATE SET x = %2$d".formatted(table, value);
    }

    private static void checkWritten(Scene scene, Session reader, String table, String change, int value) {
        scene.checkRows(
                Promise.SAVED_ONCE,
                "after %s, and then a write of %d, the table".formatted(change, value),
                List.of(Integer.toString(value)),
                reader.persist("SELECT x FROM " + table));
    }

    private static Answer sendAcrossPause(Scene scene, List<Node> nodes, Session session, String text)
            throws IOException {
        scene.cluster.pause(nodes);
        CompletableFuture<Answer> answer = Scene.aside(() -> session.attempt(text));
        Pause.millis(300);
        scene.cluster.resume(nodes);
        return answer.join();
    }
}
