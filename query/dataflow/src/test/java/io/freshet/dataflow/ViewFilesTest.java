package io.freshet.dataflow;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.catalog.ViewDef;
import io.freshet.dataflow.optimize.Hints;
import io.freshet.dataflow.optimize.Technique;
import io.freshet.dataflow.state.Overflow;
import io.freshet.dataflow.state.TestOverflow;
import io.freshet.plan.TableDef;
import java.io.IOException;
import java.io.InputStream;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Keeps the views of each file in {@code views/} up to date under random changes, in several builds that differ in
 * grouping, ranges, hints, passes, memory and the step in which they were filled. After each step all builds must be identical, errors included, and agree with
 * PostgreSQL.
 *
 * <p>A line is {@code name: query}. One with {@code {x}} stands for a view for each of several constants. A name that
 * starts with an underscore has an answer that PostgreSQL leaves open, so only the builds are compared. For a longer or
 * different run, set {@code freshet.steps} and {@code freshet.seed}.
 */
class ViewFilesTest {
    private static final int STEPS = Integer.getInteger("freshet.steps", 60);
    private static final int STEPS_BETWEEN_FILLS = 3;
    private static final long SEED = Long.getLong("freshet.seed", 1);
    private static final List<String> CONSTANTS = List.of("1", "2", "3");

    private record Build(List<ViewDef> views, Ranges ranges, Contents contents) {}

    private final Schema schema = new Schema("s").define(RandomTables.DEFINITIONS);
    private final Random random = new Random(SEED);
    private final TestOverflow disk = new TestOverflow(SEED);
    private final TestOverflow roomyDisk = new TestOverflow(SEED);
    private final List<ViewDef> views = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(strings = {"joins", "aggregates", "top", "families", "errors", "windows", "recursion", "time"})
    void everyBuildAgreesWithPostgres(String file) throws IOException, SQLException {
        compare(file, 14, STEPS);
    }

    /** A row must lose its derivations and get another within one round, which small tables seldom show. */
    @Test
    void everyBuildAgreesOnDenseRecursions() throws IOException, SQLException {
        compare("recursion", 24, 20);
    }

    @Test
    void everyBuildAgreesWhenChangesFillSeveralChunks() throws IOException, SQLException {
        compare("large", 5000, STEPS / 10);
    }

    private void compare(String file, int maxRows, int steps) throws IOException, SQLException {
        try (Oracle oracle = new Oracle()) {
            oracle.execute("CREATE SCHEMA s; CREATE TABLE clock AS SELECT timestamptz 'epoch' AS now;");
            oracle.execute(RandomTables.DEFINITIONS);
            defineViews(file, oracle);
            Build plain = build(views, 1, Set.of(), Limits.NONE);
            List<Build> builds = builds();
            builds.add(plain);
            List<Build> cramped = crampedBuilds();
            builds.addAll(cramped);
            RandomTables tables = new RandomTables(schema.tables(), maxRows, random);
            Deque<Build> late = new ArrayDeque<>();
            for (int step = 0; step < steps; step++) {
                if (step % STEPS_BETWEEN_FILLS == STEPS_BETWEEN_FILLS - 1) {
                    late.add(filledFrom(tables, maxRows));
                    builds.add(late.getLast());
                }
                if (late.size() > 2) {
                    builds.remove(late.getFirst());
                    late.removeFirst().ranges.close();
                }
                step(step == 0 ? 0 : 1 + random.nextInt(4), tables, builds, oracle);
                check(plain.contents, builds, oracle, "in step " + step + " of seed " + SEED);
                // A recursion leaves work behind in few steps, so it is restarted after each.
                if (file.equals("recursion") || random.nextInt(10) == 0) {
                    cramped.forEach(build -> build.ranges.restart(disk));
                }
                late.stream().filter(_ -> random.nextInt(4) == 0).forEach(build -> build.ranges.restart(roomyDisk));
                if (step > steps / 2) {
                    dropAView(cramped.getLast());
                }
            }
            cramped.forEach(build -> build.ranges.close());
            assertThat(disk.filesMade()).isPositive();
            assertThat(disk.filesOpen()).isZero();
            late.forEach(build -> build.ranges.close());
            assertThat(roomyDisk.filesOpen()).isZero();
        }
    }

    private void defineViews(String file, Oracle oracle) throws IOException, SQLException {
        try (InputStream in = getClass().getResourceAsStream("/views/" + file + ".txt")) {
            for (String line : new String(in.readAllBytes(), UTF_8).lines().toList()) {
                if (line.isBlank() || line.startsWith("#")) {
                    continue;
                }
                for (String constant : line.contains("{x}") ? CONSTANTS : List.of("")) {
                    String[] parts = line.replace("{x}", constant).split(": ", 2);
                    views.add(schema.view(parts[0], parts[1]));
                    oracle.execute("CREATE VIEW %s AS %s"
                            .formatted(parts[0], parts[1].replace("now()", "(SELECT now FROM clock)")));
                }
            }
        }
    }

    private List<Build> builds() {
        List<Build> builds = new ArrayList<>();
        for (int ranges : new int[] {1, 2, 3, 3, 5}) {
            builds.add(build(views, ranges));
        }
        builds.add(build(views.stream().filter(_ -> random.nextBoolean()).toList(), 2));
        views.forEach(view -> builds.add(build(List.of(view), 1 + random.nextInt(3))));
        return builds;
    }

    private void dropAView(Build build) {
        if (build.views.size() > 1) {
            build.views.remove(random.nextInt(build.views.size()));
            build.ranges.evict(
                    random.nextInt(2),
                    views.stream()
                            .filter(view -> !build.views.contains(view))
                            .map(ViewDef::id)
                            .toList());
        }
    }

    /** In these every structure is met in memory, on its way to disk and there. */
    private List<Build> crampedBuilds() {
        return Stream.of(disk.overflow(0, 0), disk.overflow(0, 0, 1 << 30), disk.overflow(2000, 1 << 30))
                .map(overflow -> new Limits(Long.MAX_VALUE, _ -> {}, Long.MAX_VALUE, overflow))
                .map(limits ->
                        build(new ArrayList<>(views), 1 + random.nextInt(2), EnumSet.allOf(Technique.class), limits))
                .toList();
    }

    /** One whose first step has all the rows so far. Most of its indexes are set aside in files then, and come back when they are used. */
    private Build filledFrom(RandomTables tables, int maxRows) {
        Overflow overflow = roomyDisk.overflow(maxRows * random.nextLong(50, 500), 1 << 30);
        Limits limits = new Limits(Long.MAX_VALUE, _ -> {}, Long.MAX_VALUE, overflow);
        Build build = build(views, 1 + random.nextInt(2), EnumSet.allOf(Technique.class), limits);
        schema.tables().forEach(table -> build.ranges.feed(table, tables.rowsOf(table)));
        return build;
    }

    private Build build(List<ViewDef> group, int ranges) {
        return build(group, ranges, EnumSet.allOf(Technique.class), Limits.NONE);
    }

    private Build build(List<ViewDef> group, int ranges, Set<Technique> techniques, Limits limits) {
        Map<Long, Long> hints = new HashMap<>();
        schema.tables()
                .forEach(table ->
                        hints.put(table.id(), List.of(0L, 10L, 10_000_000L).get(random.nextInt(3))));
        List<Hints.HotValue> hot = new ArrayList<>();
        for (TableDef table : schema.tables()) {
            Map.of("k", "1", "v", "5", "t", "x", "id", "2", "n", "1.0").entrySet().stream()
                    .sorted(Map.Entry.comparingByKey())
                    .filter(_ -> random.nextInt(3) == 0)
                    .forEach(key -> hot.add(new Hints.HotValue(table.qualifiedName(), key.getKey(), key.getValue())));
        }
        Dataflow dataflow = Dataflow.compile(group, views, ranges, new Hints(hints, hot), techniques);
        return new Build(group, new Ranges(dataflow, ranges, limits), new Contents());
    }

    private void step(int batches, RandomTables tables, List<Build> builds, Oracle oracle) throws SQLException {
        long seconds = random.nextInt(25);
        oracle.execute("UPDATE clock SET now = to_timestamp(" + seconds + ")");
        builds.forEach(build -> build.ranges.setTime(seconds * 1_000_000));
        for (int i = 0; i < batches; i++) {
            RandomTables.Changes changes = tables.next();
            oracle.execute(changes.sql());
            for (Build build : builds) {
                build.ranges.feed(changes.table(), changes.rows());
                if (random.nextBoolean()) {
                    build.ranges.pass(true);
                }
                while (random.nextBoolean()) {
                    build.ranges.freePass(random.nextInt(100));
                }
            }
        }
        builds.forEach(build -> build.ranges.completeStep(build.contents));
    }

    private void check(Contents expected, List<Build> builds, Oracle oracle, String when) {
        for (ViewDef view : views) {
            if (!view.name().startsWith("_")) {
                assertThat(expected.lines(view)).as("%s %s", view.name(), when).isEqualTo(oracle.lines(view.name()));
            }
        }
        for (Build build : builds) {
            for (ViewDef view : build.views) {
                String what = "%s among %d views %s".formatted(view.name(), build.views.size(), when);
                assertThat(build.contents.counts(view)).as(what).isEqualTo(expected.counts(view));
                assertThat(build.contents.errorCounts(view)).as(what).isEqualTo(expected.errorCounts(view));
            }
        }
    }
}
