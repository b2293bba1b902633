package io.freshet.bench.profile;

import io.freshet.bench.measure.Durations;
import io.freshet.bench.measure.Insides;
import io.freshet.bench.measure.Percentiles;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** One part of a run: who finished what when, what the stages took, and the spans that it is cut into. */
final class Period {
    private static final List<String> STAGES = List.of("moment", "gate", "compute", "exchange", "apply", "delivery");

    /** A node's longest turn at a stage, and when it was first seen to have ended. */
    private record Longest(long nanos, long endedAfter) {}

    private final String name;
    private final long began;
    private final Insides all = new Insides();
    private final Map<String, Map<String, Longest>> longest = new HashMap<>();
    private final List<String> phases = new ArrayList<>();
    private final List<String> spans = new ArrayList<>();

    Period(String name, long began) {
        this.name = name;
        this.began = began;
    }

    void add(Insides recent, long now) {
        all.addStages(recent);
        recent.longestByStageAndNode()
                .forEach((stage, nodes) ->
                        nodes.forEach((node, nanos) -> longest.computeIfAbsent(stage, _ -> new HashMap<>())
                                .merge(
                                        node,
                                        new Longest(nanos, now - began),
                                        (old, next) -> next.nanos() > old.nanos() ? next : old)));
    }

    void addPhase(String phase, Durations.Summary finishes) {
        phases.add(String.format(
                Locale.ROOT,
                "| %s | %d | %.0f | %.0f | %.0f | %s |%n",
                phase,
                finishes.count(),
                finishes.halfMs(),
                finishes.mostMs(),
                finishes.lastMs(),
                finishes.last()));
    }

    void addSpan(String text) {
        spans.add(text);
    }

    String text() {
        StringBuilder text = new StringBuilder("### " + name + "\n\n");
        if (!phases.isEmpty()) {
            text.append(
                    "| finished after, ms | of | half | 90% | last | which was |\n| --- | --- | --- | --- | --- | --- |\n");
            phases.forEach(text::append);
            text.append('\n');
        }
        List<String> timed = all.stages().entrySet().stream()
                .filter(stage -> stage.getValue().max() > 0)
                .sorted(Comparator.comparingInt(stage -> STAGES.indexOf(stage.getKey())))
                .map(stage -> row(stage.getKey(), stage.getValue()))
                .toList();
        if (!timed.isEmpty()) {
            text.append(
                    "| stage, ms | typical | slowest 1% | nodes | their longest: half, 90%, last | which was | it ended after: half, 90%, last |\n");
            text.append("| --- | --- | --- | --- | --- | --- | --- |\n");
            timed.forEach(text::append);
            text.append('\n');
        }
        spans.forEach(span -> text.append(span).append('\n'));
        return text.toString();
    }

    private String row(String stage, Percentiles times) {
        Durations lengths = new Durations();
        Durations ends = new Durations();
        longest.getOrDefault(stage, Map.of()).forEach((node, turn) -> {
            lengths.add(node, turn.nanos());
            ends.add(node, turn.endedAfter());
        });
        Durations.Summary length = lengths.summary();
        Durations.Summary end = ends.summary();
        return String.format(
                Locale.ROOT,
                "| %s | %.1f | %.1f | %d | %.0f, %.0f, %.0f | %s | %.0f, %.0f, %.0f |%n",
                stage,
                times.p50(),
                times.p99(),
                length.count(),
                length.halfMs(),
                length.mostMs(),
                length.lastMs(),
                length.last(),
                end.halfMs(),
                end.mostMs(),
                end.lastMs());
    }
}
