package io.freshet.e2e.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.SinkDef;
import io.freshet.catalog.ViewDef;
import io.freshet.controller.protocol.SinkStatus;
import io.freshet.expr.Exprs;
import io.freshet.mirror.ViewRows;
import io.freshet.plan.ColumnDef;
import io.freshet.runtime.config.Role;
import io.freshet.sim.SimNode;
import io.freshet.sim.Simulation;
import io.freshet.sinks.run.Holder;
import io.freshet.sinks.run.SinkAdmin;
import io.freshet.sinks.run.SinkColumns;
import io.freshet.sinks.run.SinkEnv;
import io.freshet.sinks.run.SinkHost;
import io.freshet.sinks.run.Target;
import io.freshet.sinks.run.TargetException;
import io.freshet.sinks.run.Targets;
import io.freshet.sql.ast.SinkStatement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever a sink's target shows is its view at a real moment, and it comes to show the latest. */
class SinksSimulationTest {
    private static final Duration RECOVERY = Duration.ofSeconds(20);

    private final Map<String, ModelTarget> models = new TreeMap<>();
    private Scenario scenario;
    private Simulation sim;

    static LongStream seeds() {
        long first = Long.getLong("sinks.first", 1);
        return LongStream.range(first, first + Long.getLong("sinks.seeds", 4));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void targetsStayExactUnderFaults(long seed) {
        start(new Scenario(seed));
        List<SinkDef> sinks = new ArrayList<>();
        for (boolean enforcesKey : List.of(true, false)) {
            sinks.add(judgedSink(ViewKind.COPY, enforcesKey, "id"));
            sinks.add(judgedSink(ViewKind.TOTALS, enforcesKey, "k"));
            sinks.add(judgedSink(ViewKind.UNMATCHED, enforcesKey, "id"));
            // These are unique only at times.
            sinks.add(judgedSink(ViewKind.TOTALS, enforcesKey, "n"));
            sinks.add(judgedSink(ViewKind.PAIRS, enforcesKey, "k", "v"));
        }
        for (ModelTarget model : models.values()) {
            model.failures = sim.random().nextDouble(0.1);
            sim.after(
                    Duration.ofMillis(sim.random().nextInt(8000)),
                    () -> model.loseCommits(sim.random().nextInt(20)));
        }
        scenario.strike(Duration.ofSeconds(8));
        models.values().forEach(model -> model.failures = 0);
        scenario.check();
        sinks.forEach(this::awaitCurrentOrHeld);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSuccessorIsCurrentWithinFiveSeconds(boolean pauses) {
        start(new Scenario(3));
        SinkDef sink = judgedSink(ViewKind.COPY, false, "id");
        sim.runFor(Duration.ofSeconds(3));
        SimNode holder = sim.node(statusOf(sink).holder());
        if (pauses) {
            holder.pause();
        } else {
            holder.kill();
        }
        ModelTarget model = models.get(sink.name());
        Map<List<Long>, Long> before = model.rows();
        sim.runUntil(() -> !model.rows().equals(before), Duration.ofSeconds(5));
        if (pauses) {
            holder.resume();
        } else {
            holder.restart();
        }
        scenario.check();
        awaitCurrentOrHeld(sink);
        assertThat(statusOf(sink).holder()).isNotEqualTo(holder.name());
        assertThat(model.loadsBegun).isEqualTo(1);
    }

    @Test
    void aSinkLeavesAGatewayThatCannotReachItsView() {
        start(new Scenario(3));
        SinkDef sink = judgedSink(ViewKind.COPY, false, "id");
        sim.runFor(Duration.ofSeconds(3));
        String holder = statusOf(sink).holder();
        sim.network().cut((from, to) -> List.of(from, to).contains(holder) && !(from + to).contains("controller"));
        sim.runFor(Duration.ofSeconds(1));
        ModelTarget model = models.get(sink.name());
        Map<List<Long>, Long> before = model.rows();
        sim.runUntil(() -> !model.rows().equals(before), Duration.ofSeconds(4));
        assertThat(statusOf(sink).holder()).isNotEqualTo(holder);
        sim.network().heal();
        scenario.check();
        awaitCurrentOrHeld(sink);
    }

    @Test
    void aSinkThatIsRefusedStaysWhereItIsAndAsksEverLessOften() {
        start(new Scenario(3));
        SinkDef sink = judgedSink(ViewKind.COPY, true, "id");
        ModelTarget model = models.get(sink.name());
        model.failureKind = TargetException.Kind.REFUSED;
        model.failures = 1;
        sim.runFor(Duration.ofSeconds(12));
        long token = statusOf(sink).token();
        model.failedCalls = 0;
        sim.runFor(Duration.ofSeconds(20));
        assertThat(statusOf(sink).token()).isEqualTo(token);
        assertThat(model.failedCalls).isBetween(1, 6);
        model.failures = 0;
        scenario.check();
        awaitCurrentOrHeld(sink);
    }

    @Test
    void aSinkThatIsCurrentAgainHasItsFirstPatience() {
        start(new Scenario(3));
        SinkDef sink = judgedSink(ViewKind.COPY, true, "id");
        ModelTarget model = models.get(sink.name());
        sim.runUntil(() -> !model.rows().isEmpty());
        Duration first = model.patience;
        model.failureKind = TargetException.Kind.SILENT;
        model.failures = 1;
        sim.runUntil(() -> model.patience.compareTo(first) > 0);
        model.failures = 0;
        sim.runUntil(() -> model.patience.equals(first), Duration.ofSeconds(5));
    }

    @Test
    void aNewLeaderOfTheControllerKeepsTheLeases() {
        start(new Scenario(3));
        SinkDef sink = judgedSink(ViewKind.COPY, true, "id");
        sim.runFor(Duration.ofSeconds(1));
        long token = statusOf(sink).token();
        sim.node(scenario.controllerLeader()).kill();
        sim.runFor(Duration.ofSeconds(5));
        assertThat(statusOf(sink).token()).isEqualTo(token);
    }

    @Test
    void aLoadGoesOnWhereItWasCutOffThoughTheViewHasChanged() {
        scenario = new Scenario(3);
        sim = scenario.sim;
        scenario.loaded = false;
        SqlGateways gateways = new SqlGateways(scenario);
        gateways.run("CREATE TABLE a.big (id bigint PRIMARY KEY, v bigint)");
        gateways.run("INSERT INTO a.big SELECT g, g * 1000000000000 FROM generate_series(1, 100000) g");
        gateways.run("CREATE MATERIALIZED VIEW big AS TABLE a.big");
        scenario.addClients(this::host);
        ModelTarget model = new ModelTarget(sim.random(), true, (_, _, _) -> {});
        SinkDef sink = create(gateways.catalog().view("big").orElseThrow(), model, "id");
        sim.runUntil(() -> model.rowsStaged > 20_000);
        model.failures = 1;
        gateways.run("UPDATE a.big SET v = 0 WHERE id % 100 = 0");
        sim.runFor(Duration.ofSeconds(12));
        assertThat(model.rows()).isEmpty();
        assertThat(statusOf(sink).waitingFor()).startsWith("its target");
        model.failures = 0;
        awaitCurrentOrHeld(sink);
        assertThat(model.rowsStaged).isEqualTo(100_000);
    }

    @Test
    void aSinkCatchesUpAfterTheHistoryHasGone() {
        start(new Scenario(
                3,
                1,
                config -> config.withSetting("store.history_seconds", 5).withSetting("store.history_min_seconds", 0)));
        scenario.mayLoseHistory = true;
        SinkDef sink = judgedSink(ViewKind.COPY, true, "id");
        ModelTarget model = models.get(sink.name());
        sim.runUntil(() -> !model.rows().isEmpty());
        model.failures = 1;
        sim.runFor(Duration.ofSeconds(20));
        model.failures = 0;
        sim.runUntil(() -> model.loadsBegun == 2, RECOVERY);
        scenario.check();
        awaitCurrentOrHeld(sink);
    }

    @Test
    void aHolderThatHearsOfNoDropStopsWithinItsTermThoughNobodyFencesIt() {
        start(new Scenario(3));
        SinkDef sink = judgedSink(ViewKind.COPY, true, "id");
        ModelTarget model = models.get(sink.name());
        model.losesReleases = true;
        sim.runFor(Duration.ofSeconds(3));
        String holder = statusOf(sink).holder();
        Clients other = sim.node(sim.config().names(Role.GATEWAY).stream()
                        .filter(name -> !name.equals(holder))
                        .findFirst()
                        .orElseThrow())
                .instance(Clients.class);
        model.failures = 1;
        sim.runFor(Duration.ofSeconds(1));
        sim.network().cut((from, to) -> List.of(from, to).contains(holder) && (from + to).contains("controller"));
        scenario.await(other.controller().changeCatalog(List.of(new CatalogChange.DropSink(sink.id()))));
        sim.runFor(SinkAdmin.HOLDERS_TERM);
        int commits = model.commitCount();
        model.failures = 0;
        sim.runFor(Duration.ofSeconds(5));
        assertThat(model.commitCount()).isEqualTo(commits);
    }

    private void start(Scenario started) {
        scenario = started;
        sim = started.sim;
        scenario.addClients(this::host);
    }

    private void host(Clients gateway) {
        Targets targets = new Targets() {
            @Override
            public SinkDef.Destination parse(SinkStatement.Into kind, Map<String, String> options) {
                throw new UnsupportedOperationException("only statements have options");
            }

            @Override
            public Target open(SinkDef.Destination destination, SinkColumns columns, Duration patience) {
                return models.get(((SinkDef.Topic) destination).name()).connect(columns, patience);
            }

            @Override
            public void release(SinkDef.Destination destination, Holder released, Duration patience)
                    throws TargetException {
                models.get(((SinkDef.Topic) destination).name()).release(released);
            }
        };
        SinkHost.start(new SinkEnv(
                gateway.env.fork("sinks"),
                gateway.controller(),
                gateway.mirror,
                targets,
                (frontier, _) -> frontier,
                1));
    }

    /** A sink whose every transaction is compared with a recomputation. */
    private SinkDef judgedSink(ViewKind kind, boolean enforcesKey, String... key) {
        ViewDef view = scenario.subscribers.stream()
                .map(each -> each.view)
                .filter(each -> scenario.kindOf(each) == kind)
                .findFirst()
                .orElseThrow();
        return create(
                view,
                new ModelTarget(
                        sim.random(),
                        enforcesKey,
                        (before, frontier, rows) -> scenario.history.show(view.id(), kind, before, frontier, rows)),
                key);
    }

    private SinkDef create(ViewDef view, ModelTarget model, String... key) {
        String name = "s" + models.size();
        models.put(name, model);
        SinkDef sink = new SinkDef(
                1_000_000L + models.size(),
                name,
                view.relation(),
                List.of(key),
                new SinkDef.Topic("model", name, Map.of(), ""),
                1);
        scenario.await(scenario.clients().controller().changeCatalog(List.of(new CatalogChange.CreateSink(sink))));
        return sink;
    }

    private SinkStatus statusOf(SinkDef sink) {
        return scenario.await(scenario.clients().controller().sinks()).stream()
                .filter(status -> status.sink() == sink.id())
                .findFirst()
                .orElseGet(() -> new SinkStatus(sink.id(), 0, "", null, "a holder", false));
    }

    /** With the writes at an end, the target must come to equal the view, unless the sink names a key that the view has twice. */
    private void awaitCurrentOrHeld(SinkDef sink) {
        ViewDef view = scenario.clients()
                .controller()
                .catalog()
                .viewOfRelation(sink.relation())
                .orElseThrow();
        ViewRows read =
                scenario.await(scenario.clients().mirror.read(view, Exprs.TRUE, scenario.history.acknowledged()));
        Map<List<Long>, Long> rows = History.accumulate(new HashMap<>(), read.rows());
        long keys = rows.keySet().stream()
                .map(row -> sink.key().stream()
                        .map(column -> row.get(ColumnDef.indexOf(view.columns(), column)))
                        .toList())
                .distinct()
                .count();
        boolean isUnique =
                keys == rows.values().stream().mapToLong(Long::longValue).sum();
        Predicate<SinkStatus> isSettled = status -> isUnique
                ? status.waitingFor() == null
                        && status.moment() != null
                        && status.moment().frontier().equals(read.moment().frontier())
                : String.valueOf(status.waitingFor()).startsWith("its key to be unique: several rows have");
        Duration deadline = sim.elapsed().plus(RECOVERY);
        while (!isSettled.test(statusOf(sink))) {
            assertThat(sim.elapsed())
                    .as("%s at %s", statusOf(sink), read.moment())
                    .isLessThan(deadline);
            sim.runFor(Duration.ofMillis(100));
        }
        if (isUnique) {
            assertThat(models.get(sink.name()).rows()).isEqualTo(rows);
        }
    }
}
