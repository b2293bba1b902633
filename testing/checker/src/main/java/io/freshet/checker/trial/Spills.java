package io.freshet.checker.trial;

import io.freshet.checker.cluster.Cluster;
import io.freshet.checker.cluster.Folders;
import io.freshet.checker.cluster.Node;
import io.freshet.checker.cluster.Pause;
import io.freshet.checker.cluster.Shelter;
import io.freshet.checker.judge.Promise;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Slow readers of data that has just moved to disk, while its files are rewritten under them. Rows take 4 kB. Each trial
 * has a cluster to itself, whose memory is a little less than the first rows need.
 */
final class Spills {
    private static final String SOURCE = "a";
    /** A step of a view that is over 512 kB would go to files of its own. */
    private static final int BATCH = 100;

    private static final String PAD = "repeat(md5(%s::text), 125)";
    private static final String EVENS = "DELETE FROM %s WHERE mod(id, 2) = 0 AND id BETWEEN %%d AND %%d";

    private Spills() {}

    /** A cursor, a view's first fill and a backup all begin before a table's compaction. Then nodes fail. */
    static void table(Scene main) throws IOException {
        int rows = 11_000;
        int more = 120_000;
        Scene scene = main.beside("--sources=a", "--set=storage.memory_bytes=32MB");
        String table = scene.table(SOURCE, "spilled", "id int PRIMARY KEY, pad text");
        String insert = "INSERT INTO " + table + " SELECT g, " + PAD.formatted("g") + " FROM generate_series(%d, %d) g";
        List<Node> replicas = scene.nodes(node -> node.role().equals("replica"));
        Session writer = scene.session(0);
        change(writer, insert, 0, rows);
        Set<File> first = awaitSpill(replicas);

        Session report = scene.session(1);
        List<String> read = new ArrayList<>(report.require(
                "BEGIN READ ONLY", "DECLARE c CURSOR FOR SELECT id, pad FROM " + table, "FETCH 1 FROM c"));
        Path backup = scene.scratch("backup");
        Process backingUp = holdBackup(scene, backup);
        String view = scene.view("slow", """
                SELECT count(*) AS n, sum(length(pad)) AS bytes,
                  sum(round(ln((CASE WHEN id < %d THEN id + 2 END)::numeric(500, 490)))) AS costly
                FROM %s""".formatted(rows, table));
        Pause.seconds(2);
        change(writer, EVENS.formatted(table), 0, rows);
        change(writer, insert, rows, rows + more);
        Pause.seconds(3);
        Cluster.signal("CONT", backingUp.pid());
        sayIfCompacted(scene, first);

        fetchRest(scene, report, read, "a slow cursor over " + table, rows);
        List<String> count = List.of(Integer.toString(rows / 2 + more));
        String counting = "SET freshet.min_frontier = '%s'; SELECT n FROM %s".formatted(writer.readOwnWrites(), view);
        // The costly view takes two minutes of a core, and no time is promised for it.
        Scene.require(
                Scene.await(
                        Duration.ofMinutes(6), () -> writer.attempt(counting).isOk()),
                view + " is still behind");
        scene.checkRows(Promise.EXACT, "the count of " + view, count, writer.persist(counting));
        writer.require("DROP MATERIALIZED VIEW " + view);
        Scene.require(backingUp.onExit().join().exitValue() == 0, "the backup failed");
        checkNewReplica(scene, replicas, table, count);
        Storm.over(scene, List.of(node -> node.leader() && node.source().equals(SOURCE)));
        scene.checkRows(
                Promise.SAVED_ONCE, "the count of " + table, count, writer.persist("SELECT count(*) FROM " + table));
        scene.cluster.down();
        checkRestored(main, backup, table, rows);
    }

    /** A gateway is paused as it takes its first copy of a view, whose store compacts it meanwhile. */
    static void viewCopy(Scene main) throws IOException {
        int rows = 1100;
        int more = 9000;
        Scene scene = main.beside("--sources=a", "--set=storage.memory_bytes=4MB", "--set=store.history_bytes=100MB");
        String table = scene.table(SOURCE, "narrow", "id int PRIMARY KEY");
        String view = wideView(scene, table);
        String insert = "INSERT INTO " + table + " SELECT generate_series(%d, %d) ON CONFLICT DO NOTHING";
        List<Node> gateway = scene.named(scene.gateways.get(1).name());
        Session writer = scene.session(0);
        Session slow = scene.session(1);
        slow.require("SELECT 1");
        trickle(writer, insert, 0, rows);
        Set<File> first = awaitSpill(scene.nodes(node -> node.role().equals("store")));

        long received = bytesRead(gateway.getFirst());
        CompletableFuture<Answer> copying = Scene.aside(() -> slow.attempt("SELECT count(*) FROM " + view));
        while (bytesRead(gateway.getFirst()) - received < 400_000 && !copying.isDone()) {
            Thread.onSpinWait();
        }
        scene.whilePaused(gateway, () -> {
            trickle(writer, EVENS.formatted(table), 0, rows);
            trickle(writer, insert, rows, rows + more);
            trickle(writer, insert, 0, rows);
            Pause.seconds(2);
        });
        sayIfCompacted(scene, first);
        copying.join();
        slow.require("SET freshet.min_frontier = '" + writer.readOwnWrites() + "'");
        for (Session session : List.of(writer, slow)) {
            scene.checkRows(
                    Promise.EXACT,
                    view + ", to " + session + ",",
                    ids(rows + more),
                    session.persist("SELECT id FROM " + view));
        }
    }

    /** A read-only transaction reads a view slowly, while rows that its moment had go and come back. */
    static void viewCursor(Scene main) throws IOException {
        int rows = 12_000;
        int deleted = 700;
        Scene scene = main.beside("--sources=a", "--set=storage.memory_bytes=12MB");
        String table = scene.table(SOURCE, "narrow", "id int PRIMARY KEY");
        String ticks = scene.table(SOURCE, "ticks", "id int PRIMARY KEY, n int");
        String insert = "INSERT INTO " + table + " SELECT generate_series(%d, %d)";
        Session writer = scene.session(0);
        writer.require(insert.formatted(0, rows - 1), "INSERT INTO " + ticks + " VALUES (1, 0)");
        String view = wideView(scene, table);
        Session report = scene.session(0);
        report.require("SELECT count(*) FROM " + view, "BEGIN READ ONLY", "SELECT count(*) FROM " + view);
        List<String> read = new ArrayList<>();
        // A gateway folds a step into what it keeps for old moments once a later step shows it to be 4 s old.
        try (Loops loops = new Loops()) {
            Session ticker = scene.session(0);
            loops.add(500, () -> ticker.attempt("UPDATE " + ticks + " SET n = n + 1"));
            trickle(writer, "DELETE FROM " + table + " WHERE id BETWEEN %d AND %d", 0, deleted);
            Pause.seconds(6);
            read.addAll(report.require("DECLARE c CURSOR FOR SELECT id, pad FROM " + view, "FETCH 1 FROM c"));
            trickle(writer, insert, 0, deleted);
            Pause.seconds(6);
            trickle(writer, insert, rows, rows + 9000);
            Pause.seconds(6);
        }
        fetchRest(scene, report, read, "a slow cursor over " + view, rows);
    }

    private static String wideView(Scene scene, String table) {
        return scene.view("wide", "SELECT id, " + PAD.formatted("id") + " AS pad FROM " + table);
    }

    /** Stops a backup once it has written some of the table, as a slow disk would. */
    private static Process holdBackup(Scene scene, Path backup) throws IOException {
        Process process = scene.cluster.begin("backup", "--to", backup.toString());
        scene.afterwards(process::destroyForcibly);
        while (Folders.files(backup).stream()
                .noneMatch(file -> file.getName().startsWith(SOURCE) && file.length() > 20_000)) {
            Scene.require(process.isAlive(), "the backup ended before it could be held up");
            Pause.millis(1);
        }
        Cluster.signal("STOP", process.pid());
        return process;
    }

    private static void checkRestored(Scene scene, Path backup, String table, int rows) throws IOException {
        Path folder = scene.scratch("restored");
        try (Cluster restored = Cluster.restore(Shelter.folder(backup), folder, scene.sparePort())) {
            Session heir = scene.session(restored.gateways().getFirst(), Map.of());
            scene.checkRows(
                    Promise.RESTORED, "the backup of " + table, ids(rows), heir.persist("SELECT id FROM " + table));
        }
        Folders.delete(backup);
        Folders.delete(folder);
    }

    /** One replica copies the table anew, and then has to answer alone. */
    private static void checkNewReplica(Scene scene, List<Node> replicas, String table, List<String> count)
            throws IOException {
        scene.kill(List.of(replicas.getFirst()));
        Folders.empty(replicas.getFirst().folder());
        scene.cluster.start(replicas.getFirst());
        Scene.require(scene.awaitReady(), "the new replica is not ready");
        scene.kill(List.of(replicas.getLast()));
        Answer answer = scene.session(0).attemptAll("BEGIN READ ONLY", "SELECT count(*) FROM " + table);
        scene.cluster.start(replicas.getLast());
        Scene.require(answer.isOk(), "the new replica answers " + answer);
        scene.checkRows(Promise.ONE_MOMENT, "a new replica's count of " + table, count, answer.rows());
    }

    private static void fetchRest(Scene scene, Session report, List<String> read, String what, int rows) {
        List<String> more;
        do {
            more = report.require("FETCH 500 FROM c");
        } while (read.addAll(more));
        report.require("COMMIT");
        List<String> ids =
                read.stream().map(row -> row.substring(0, row.indexOf('\t'))).toList();
        scene.checkRows(Promise.ONE_MOMENT, what, ids(rows), ids);
    }

    private static List<String> ids(int count) {
        return IntStream.range(0, count).mapToObj(Integer::toString).toList();
    }

    /** Sends a statement for each batch of ids. */
    private static void change(Session writer, String statement, int first, int end) {
        for (int start = first; start < end; start += BATCH) {
            writer.require(statement.formatted(start, start + BATCH - 1));
        }
    }

    /** The same, with each batch in a moment of its own. */
    private static void trickle(Session writer, String statement, int first, int end) {
        for (int start = first; start < end; start += BATCH) {
            change(writer, statement, start, start + BATCH);
            Pause.millis(100);
        }
    }

    private static Set<File> files(List<Node> nodes) {
        return nodes.stream()
                .flatMap(node -> Folders.files(node.folder().resolve("scratch")).stream())
                .filter(file -> file.getName().endsWith(".sst"))
                .collect(Collectors.toSet());
    }

    private static Set<File> awaitSpill(List<Node> nodes) throws IOException {
        Scene.require(Scene.await(Duration.ofSeconds(20), () -> !files(nodes).isEmpty()), "nothing spilled");
        Pause.seconds(2);
        return files(nodes);
    }

    private static void sayIfCompacted(Scene scene, Set<File> first) {
        long gone = first.stream().filter(file -> !file.exists()).count();
        scene.stage.say("%d of the first %d files have been compacted".formatted(gone, first.size()));
    }

    private static long bytesRead(Node node) throws IOException {
        String line = Files.readAllLines(Path.of("/proc/" + node.pid() + "/io")).getFirst();
        return Long.parseLong(line.substring(line.indexOf(' ') + 1));
    }
}
