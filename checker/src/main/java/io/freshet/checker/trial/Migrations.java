package io.freshet.checker.trial;

import io.freshet.checker.cluster.Node;
import io.freshet.checker.cluster.Pause;
import io.freshet.checker.judge.Promise;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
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
        String upsert = "INSERT INTO " + table + " VALUES (1, %1$d) ON CONFLICT (id) DO UPDATE SET x = %1$d";
        int judged = 0;
        for (int round = 1; round <= 2 * ROUNDS; round++) {
            String remake = round % 3 == 0
                    ? "DROP TABLE %1$s; CREATE TABLE %1$s (%2$s)".formatted(table, COLUMNS)
                    : "ALTER TABLE " + table + " DROP COLUMN x, ADD COLUMN x bigint";
            String write = upsert.formatted(round);
            writer.persist(upsert.formatted(-round));
            AtomicReference<CompletableFuture<Answer>> written = new AtomicReference<>();
            scene.whilePaused(gateway, () -> {
                admin.require(remake);
                written.set(Scene.aside(() -> writer.attempt(write)));
                Pause.millis(100);
            });
            if (written.get().join().isOk()) {
                judged++;
                scene.checkRows(
                        Promise.SAVED_ONCE,
                        "after %s, and then a write of %d, the table".formatted(remake, round),
                        List.of(Integer.toString(round)),
                        admin.persist("SELECT x FROM " + table));
            }
        }
        Scene.require(judged > 0, "no write was acknowledged");
    }

    /** The same while the gateway is cut off with the source, to which it goes on writing. */
    static void pastCutOffGateway(Scene scene) throws IOException {
        String remade = scene.table(SOURCE, "remade", COLUMNS);
        String altered = scene.table(SOURCE, "altered", COLUMNS);
        Map<String, String> remakes = Map.of(
                remade,
                "DROP TABLE %1$s; CREATE TABLE %1$s (%2$s)".formatted(remade, COLUMNS),
                altered,
                "ALTER TABLE " + altered + " DROP COLUMN x, ADD COLUMN x bigint");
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
                                String remake = Objects.requireNonNull(remakes.get(table));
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

    private static Answer sendAcrossPause(Scene scene, List<Node> nodes, Session session, String text)
            throws IOException {
        scene.cluster.pause(nodes);
        CompletableFuture<Answer> answer = Scene.aside(() -> session.attempt(text));
        Pause.millis(300);
        scene.cluster.resume(nodes);
        return answer.join();
    }
}
