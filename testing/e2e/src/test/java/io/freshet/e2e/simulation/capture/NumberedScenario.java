package io.freshet.e2e.simulation.capture;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.catalog.CatalogChange;
import io.freshet.core.Frontier;
import io.freshet.expr.Exprs;
import io.freshet.mirror.ViewRows;
import io.freshet.sim.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * A {@link CaptureScenario} whose nodes also follow a {@link TopicModel} and a {@link BinlogModel}. Each has a view, and a third joins
 * them. Every answer must be a state of its models, the same at the same frontier, and as fresh as its moment. The third's must be real.
 */
final class NumberedScenario {
    private static final String BOTH = "both_kinds";

    final CaptureScenario base;
    final Simulation sim;
    final BinlogModel binlog;

    private final List<NumberedModel> models = new ArrayList<>();

    /** By view, when the first commit was made that its last answer lacked. */
    private final Map<String, Long> missedNanos = new TreeMap<>();

    private final Map<List<Object>, Map<List<Long>, Long>> answers = new HashMap<>();
    private boolean isCalm;

    NumberedScenario(long seed, Flaw flaw) {
        base = CaptureScenario.withOthers(seed, simulation -> {
            models.addAll(List.of(new BinlogModel(simulation, flaw), new TopicModel(simulation, flaw)));
            return models;
        });
        sim = base.sim;
        binlog = (BinlogModel) models.getFirst();
        List<CatalogChange> changes = new ArrayList<>();
        for (NumberedModel model : models) {
            changes.add(new CatalogChange.CreateSource(model.source));
            model.describe(ModelDescription.NONE)
                    .definitions()
                    .forEach(table -> changes.add(new CatalogChange.CreateTable(table)));
        }
        base.await(base.controller.changeCatalog(changes));
    }

    /** From before the first snapshot, has clients write to both, while they and the connections fail. */
    void play(boolean withFaults) {
        createViews();
        models.forEach(model -> model.isFlaky = true);
        write(0);
        write(1);
        strikeSoon();
        base.keepWriting(base.clusters.get("a"));
        base.suffer(withFaults);
        isCalm = true;
        models.forEach(model -> model.isFlaky = false);
        awaitViews();
    }

    void createViews() {
        models.forEach(model -> watch(model.source.name() + "_rows", List.of(model)));
        watch(BOTH, models);
    }

    /** Waits until every view has all commits. */
    void awaitViews() {
        missedNanos.replaceAll((_, _) -> 0L);
        sim.runUntil(() -> missedNanos.values().stream().allMatch(nanos -> nanos == Long.MAX_VALUE));
    }

    private void watch(String view, List<NumberedModel> inputs) {
        base.createView(view, inputs.stream().map(NumberedModel::query).collect(Collectors.joining(" UNION ALL ")));
        missedNanos.put(view, 0L);
        read(view, inputs);
    }

    private void write(int turn) {
        if (!isCalm) {
            models.get(turn % models.size()).commit();
            soon(sim.random().nextInt(3) == 0 ? 60_000 : 1000, () -> write(turn + 1));
        }
    }

    private void strikeSoon() {
        soon(400_000, () -> {
            if (!isCalm) {
                models.get(sim.random().nextInt(models.size())).strike();
                strikeSoon();
            }
        });
    }

    /** A fresh moment that has the view's sources has all that they had acknowledged. */
    private void read(String view, List<NumberedModel> inputs) {
        long askedNanos = sim.elapsed().toNanos();
        List<String> sources = inputs.stream().map(model -> model.source.name()).toList();
        var _ = base.controller
                .takeMoment()
                .whenComplete((moment, _) -> soon(1000, () -> {
                    boolean isFresh = moment != null && moment.frontier().hasAll(sources);
                    var _ = base.mirror
                            .read(
                                    base.controller.catalog().view(view).orElseThrow(),
                                    Exprs.TRUE,
                                    isFresh ? moment.frontier().restrict(sources) : Frontier.EMPTY)
                            .whenComplete((answer, failure) -> soon(30_000, () -> {
                                if (failure == null) {
                                    check(view, inputs, answer, isFresh ? askedNanos : 0);
                                } else {
                                    assertThat(failure).hasMessageMatching(".*has been (replaced|dropped)");
                                }
                                read(view, inputs);
                            }));
                }));
    }

    private void check(String view, List<NumberedModel> inputs, ViewRows answer, long freshNanos) {
        Map<List<Long>, Long> counts = new HashMap<>();
        answer.rows().forEach(rows -> LogReader.count(rows, counts));
        Frontier frontier = answer.moment().frontier().withoutTime();
        assertThat(answers.computeIfAbsent(List.of(view, frontier), _ -> counts))
                .as("%s at %s again %s", view, frontier, CaptureScenario.WRONG_ROWS)
                .isEqualTo(counts);
        List<NumberedModel.Shown> shown =
                inputs.stream().map(model -> model.check(counts)).toList();
        long last =
                shown.stream().mapToLong(NumberedModel.Shown::lastNanos).max().orElseThrow();
        long missed =
                shown.stream().mapToLong(NumberedModel.Shown::missedNanos).min().orElseThrow();
        assertThat(missed)
                .as("the first commit that %s lacks at %s", view, frontier)
                .isGreaterThanOrEqualTo(freshNanos);
        if (view.equals(BOTH)) {
            assertThat(last).as("%s %s", frontier, CaptureScenario.UNREAL).isLessThanOrEqualTo(missed);
        }
        missedNanos.put(view, missed);
    }

    private void soon(int mostMicros, Runnable step) {
        sim.after(Duration.ofNanos(sim.random().nextLong(1, 1000L * mostMicros)), step);
    }
}
