package io.freshet.e2e.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** One seed's tables and views, what is done to the tables, and the comparison of every view with PostgreSQL. */
final class RandomSequence implements AutoCloseable {
    private static final String UNPLANNED = "55000";
    private static final Duration POLL = Duration.ofMillis(50);
    /** A table that enters the publication is looked for only once a second. */
    private static final int POLLS = 1200;

    /** Of a table and its key. Any row that is lost, doubled or left over changes it. */
    private static final String DIGEST =
            "SELECT count(*) AS n, sum(%2$s) AS keys, sum(%2$s %% 1009 * (%2$s %% 997)) AS mix FROM %1$s";

    private final long seed;
    private final SplittableRandom random;
    /** Of the writes to a table that has a row filter, if the publication can have one. */
    private final @Nullable SplittableRandom sifting;

    private final Following source;
    private final String prefix;
    private final RandomTable subject;
    private final RandomSteps steps;
    private final Map<String, Integer> tally;
    private final List<String> script = new ArrayList<>();
    private final List<RandomView> views = new ArrayList<>();
    private final Connection freshet;
    private Connection upstream;
    private UpstreamTable table;
    private List<String> undo = List.of();
    /** Of a view that has a row only at a frontier which lacks a visiting member. */
    private @Nullable Subscriber visits;

    /** What {@link #DIGEST} has given after each of PostgreSQL's commits, from the last one that Freshet has shown. */
    private final Deque<String> states = new ArrayDeque<>();

    /** Of that digest, while its view has an answer. */
    private @Nullable Subscriber digests;

    private int digestsSeen;

    /** @param tally counts what was done and found, by kind */
    RandomSequence(long seed, Following source, RandomTable.Scope scope, Map<String, Integer> tally)
            throws SQLException {
        this.seed = seed;
        this.random = new SplittableRandom(seed);
        this.sifting = scope == RandomTable.Scope.TABLES ? new SplittableRandom(~seed) : null;
        this.source = source;
        this.prefix = "s" + seed + "_";
        this.subject = new RandomTable(random, prefix, scope);
        this.steps = new RandomSteps(random, subject);
        this.tally = tally;
        this.upstream = connect();
        this.freshet = Following.freshet().connect(1 + (int) (seed % 2));
        Following.rows(freshet, "SET statement_timeout = '90s'");
        List<String> statements = new ArrayList<>(subject.createType());
        statements.addAll(subject.create(prefix + "t"));
        statements.add(
                "CREATE TABLE %1$s (id int PRIMARY KEY, note text); INSERT INTO %1$s SELECT i, 'n' || i FROM generate_series(0, 30) i"
                        .formatted(other()));
        statements.addAll(subject.publish(other()));
        if (sifting != null) {
            statements.add("""
                    CREATE TABLE %1$sf (id int PRIMARY KEY, body text STORAGE EXTERNAL);
                    INSERT INTO %1$sf SELECT i * (i %% 2 * 2 - 1), repeat(i::text, 3000) FROM generate_series(1, 12) i;
                    ALTER PUBLICATION freshet ADD TABLE %1$sf WHERE (id > 0)""".formatted(prefix));
        }
        assertThat(run(String.join("; ", statements))).as(script.toString()).isTrue();
        this.table = UpstreamTable.find(upstream, 0, prefix + "t").orElseThrow();
        run(subject.insert(table, table.name(), 0, 20));
    }

    /** Two views of the table, one of the first of those, and one of a table that nothing alters. */
    void createViews() throws SQLException {
        define("CREATE", prefix + "calm", "SELECT * FROM " + source.name + "." + other());
        for (int i = 0; i < 2; i++) {
            views.add(new RandomView(prefix + "v" + i, table, random));
            define("CREATE", views.get(i).name, views.get(i).query(source.name, other()));
        }
        define("CREATE", prefix + "top", above(views.getFirst().name));
        if (sifting != null) {
            define("CREATE", prefix + "sifted", "SELECT id, md5(body) FROM " + source.name + "." + prefix + "f");
        }
        watchDigest();
        if (subject.hasMembers()) {
            define(
                    "CREATE",
                    prefix + "missed",
                    "SELECT id FROM %1$s.%2$s u WHERE id = -1 AND NOT EXISTS (SELECT FROM %1$s.%3$s t WHERE t.id = u.id)"
                            .formatted(source.name, other(), table.name()));
            visits = new Subscriber(prefix + "missed");
        }
    }

    /** Takes a few steps, each in one transaction or in several. */
    void change() throws SQLException {
        reconnect();
        undo.forEach(this::run);
        undo = List.of();
        for (int left = random.nextInt(1, 5); left > 0; left--) {
            table = UpstreamTable.find(upstream, table.oid(), table.name()).orElseThrow();
            if (!take(visits != null && random.nextInt(6) == 0 ? steps.visit(table, other()) : steps.next(table))) {
                return;
            }
        }
    }

    /** Takes a step that changes how rows are told apart. */
    void changeKeys() throws SQLException {
        reconnect();
        undo.forEach(this::run);
        undo = List.of();
        if (isPublished()) {
            take(steps.changeKey(table));
        }
    }

    /** Returns whether another may follow before the views are compared. */
    private boolean take(RandomSteps.Step step) throws SQLException {
        boolean accepted = true;
        for (String text : random.nextBoolean() ? step.statements() : List.of(String.join("; ", step.statements()))) {
            accepted &= run(text);
            LockSupport.parkNanos(random.nextInt(3) == 0 ? random.nextLong(POLL.toNanos()) : 0);
        }
        run("UPDATE " + other() + " SET note = note || '.' WHERE id = " + random.nextInt(30));
        for (int left = 3; sifting != null && left > 0; left--) {
            run("UPDATE %sf SET %s WHERE abs(id) %% 3 = %d"
                    .formatted(
                            prefix, sifting.nextInt(3) == 0 ? "body = body || '.'" : "id = -id", sifting.nextInt(3)));
        }
        tally.merge(accepted ? step.kind() : "(partly refused)", 1, Integer::sum);
        if (step.reusesName() || !isPublished()) {
            undo = step.undo();
            return false;
        }
        return true;
    }

    /** Takes the one step that may leave no trace, if the table can have members. */
    void visit() throws SQLException {
        reconnect();
        if (visits != null && isPublished()) {
            steps.visit(table, other()).statements().forEach(this::run);
        }
    }

    /** Reads each view once, at a frontier that holds every step, and replaces those that have rightly failed. */
    void compare() throws SQLException {
        reconnect();
        String frontier = source.positionAfterCommits();
        Following.rows(freshet, "SET freshet.min_frontier = '" + frontier + "'");
        if (visits != null) {
            assertThat(visits.changesUpTo(frontier)).as(this::story).isEmpty();
            if (visits.hasEnded()) {
                visits.close();
                visits = new Subscriber(prefix + "missed");
            }
        }
        compareEveryFrontier(frontier);
        check(prefix + "calm", Optional.of("SELECT * FROM " + other()));
        if (sifting != null) {
            check(prefix + "sifted", Optional.of("SELECT id, md5(body) FROM " + prefix + "f WHERE id > 0"));
        }
        for (RandomView view : List.copyOf(views)) {
            Optional<String> query = view.upstreamQuery(upstream, other());
            boolean answers = check(view.name, query);
            if (view.equals(views.getFirst())) {
                check(prefix + "top", query.map(text -> above("(" + text + ")")));
            }
            if (!answers && isPublished()) {
                RandomView mended = new RandomView(view.name, table, random);
                views.set(views.indexOf(view), mended);
                define("CREATE OR REPLACE", view.name, mended.query(source.name, other()));
                assertThat(check(view.name, mended.upstreamQuery(upstream, other())))
                        .as(this::story)
                        .isTrue();
            }
        }
        if (digests == null && isPublished()) {
            watchDigest();
        }
    }

    private void watchDigest() throws SQLException {
        Following.rows(freshet, "SET freshet.min_frontier = '" + source.positionAfterCommits() + "'");
        Following.rows(freshet, "DROP MATERIALIZED VIEW IF EXISTS " + prefix + "digest");
        define("CREATE", prefix + "digest", DIGEST.formatted(source.name + "." + table.name(), table.key()));
        check(prefix + "digest", Optional.of(DIGEST.formatted(table.name(), table.key())));
        states.clear();
        digestsSeen = 0;
        digests = new Subscriber(prefix + "digest");
        noteState();
    }

    private void noteState() throws SQLException {
        Optional<UpstreamTable> now = UpstreamTable.find(upstream, table.oid(), table.name());
        if (now.isPresent()) {
            states.addAll(Following.rows(
                    upstream, DIGEST.formatted(now.get().name(), now.get().key())));
        }
    }

    /** Each frontier that a subscriber has been shown must be a state that PostgreSQL had, and in their order. */
    private void compareEveryFrontier(String frontier) throws SQLException {
        if (digests == null) {
            return;
        }
        List<String> lines = digests.changesUpTo(frontier);
        for (String line : lines.subList(digestsSeen, lines.size())) {
            String[] fields = line.split("\\|", 3);
            if (fields[1].equals("1")) {
                assertThat(states).as(() -> line + " in " + story()).contains(fields[2]);
                while (!states.getFirst().equals(fields[2])) {
                    states.removeFirst();
                }
                tally.merge("(frontiers equal)", 1, Integer::sum);
            }
        }
        digestsSeen = lines.size();
        if (digests.hasEnded()) {
            digests.close();
            digests = null;
        }
    }

    @Override
    public void close() throws SQLException {
        try (freshet;
                Subscriber _ = visits;
                Subscriber _ = digests) {
            reconnect();
            Following.rows(
                    freshet,
                    "DROP MATERIALIZED VIEW IF EXISTS %1$scalm, %1$sdigest, %1$smissed, %1$ssifted, %1$sv0, %1$sv1 CASCADE"
                            .formatted(prefix));
            for (String name : Following.rows(
                    upstream,
                    "SELECT oid::regclass FROM pg_class WHERE relkind IN ('r', 'p') AND starts_with(relname, '" + prefix
                            + "')")) {
                run("DROP TABLE IF EXISTS " + name + " CASCADE");
            }
            run("DROP TYPE " + prefix + "mood");
        } finally {
            upstream.close();
        }
    }

    /** Returns whether the view has an answer. It may take a moment to recover, but its first answer must be right. */
    private boolean check(String view, Optional<String> query) throws SQLException {
        Optional<List<String>> expected = query.isEmpty() ? Optional.empty() : answerOf(upstream, query.get(), "42883");
        Optional<List<String>> found = answerOf(freshet, "SELECT * FROM " + view, UNPLANNED);
        for (int polls = 0; found.isEmpty() && expected.isPresent() && polls < POLLS; polls++) {
            LockSupport.parkNanos(POLL.toNanos());
            found = answerOf(freshet, "SELECT * FROM " + view, UNPLANNED);
        }
        assertThat(found).as(() -> view + " as " + query + ", in " + story()).isEqualTo(expected);
        tally.merge(expected.isPresent() ? "(views equal)" : "(views rightly failed)", 1, Integer::sum);
        return expected.isPresent();
    }

    private Optional<List<String>> answerOf(Connection connection, String query, String toleratedState) {
        try {
            return Optional.of(Following.rows(connection, query));
        } catch (SQLException e) {
            if (!toleratedState.equals(e.getSQLState())) {
                throw new AssertionError(query + " failed with " + e.getSQLState() + " in " + story(), e);
            }
            script.set(
                    script.size() - 1,
                    script.getLast().replaceFirst("\n-- last error(?s).*", "") + "\n-- last error: " + e.getMessage());
            return Optional.empty();
        }
    }

    /** The table is there once Freshet has heard of it. Any other view's read has shown that for its columns. */
    private void define(String verb, String view, String query) throws SQLException {
        String statement = verb + " MATERIALIZED VIEW " + view + " AS " + query;
        script.add("-- Freshet: " + statement);
        for (int polls = 0; ; polls++) {
            try {
                Following.rows(freshet, statement);
                return;
            } catch (SQLException e) {
                if (!"42P01".equals(e.getSQLState()) || polls == POLLS) {
                    throw new AssertionError(e.getSQLState() + " " + e.getMessage() + " in " + story(), e);
                }
                LockSupport.parkNanos(POLL.toNanos());
            }
        }
    }

    private boolean isPublished() throws SQLException {
        table = UpstreamTable.find(upstream, table.oid(), table.name()).orElseThrow();
        return table.published();
    }

    private boolean run(String text) {
        try (Statement statement = upstream.createStatement()) {
            try {
                statement.execute(text);
                script.add(text + ";");
            } catch (SQLException e) {
                script.add("-- refused (" + e.getSQLState() + "): " + text);
                statement.execute("ROLLBACK");
                return false;
            }
            if (digests != null) {
                noteState();
            }
            return true;
        } catch (SQLException e) {
            throw new AssertionError(story(), e);
        }
    }

    private void reconnect() throws SQLException {
        if (!upstream.isValid(0)) {
            upstream = connect();
        }
    }

    private Connection connect() throws SQLException {
        Connection connection =
                DriverManager.getConnection(source.primary.jdbcUrl(source.name) + "&preferQueryMode=simple");
        Following.rows(connection, "SET search_path = public, away");
        return connection;
    }

    private String other() {
        return prefix + "u";
    }

    private static String above(String view) {
        return "SELECT count(*) AS n FROM " + view + " v";
    }

    private String story() {
        return "sequence " + seed + " of source " + source.name + ":\n" + String.join("\n", script) + "\n";
    }
}
