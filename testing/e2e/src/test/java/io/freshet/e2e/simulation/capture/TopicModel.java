package io.freshet.e2e.simulation.capture;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.catalog.SourceDef;
import io.freshet.catalog.SourceOption;
import io.freshet.connect.api.Chunk;
import io.freshet.connect.api.Edits;
import io.freshet.connect.api.Observation;
import io.freshet.connect.api.ProbeReadings;
import io.freshet.connect.api.RecentLog;
import io.freshet.connect.api.Standing;
import io.freshet.core.row.RowBuilder;
import io.freshet.sim.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A topic, as Kafka has them: partitions that come at any time, offsets with gaps, and no snapshot. One table has every record, and
 * another the last value of each key.
 */
final class TopicModel extends NumberedModel {
    private static final long RECORDS = 1;
    private static final long LATEST = 2;
    private static final long OFFSETS = 1_000_000;
    private static final int MOST_PARTITIONS = 5;

    /** @param value null deletes the key */
    private record Entry(long key, @Nullable Long value, long sentNanos) {}

    private final List<NavigableMap<Long, Entry>> partitions =
            new ArrayList<>(List.of(new TreeMap<>(), new TreeMap<>()));
    private Counters ends = Counters.NONE;

    TopicModel(Simulation sim, Flaw flaw) {
        super(sim, new SourceDef(11, "events", "topic", List.of(new SourceOption.Text("brokers", "model"))), flaw);
        IntStream.range(0, 40).forEach(_ -> commit());
    }

    @Override
    void commit() {
        int partition = sim.random().nextInt(partitions.size());
        long offset = ends.of(partition);
        Entry entry = new Entry(
                partition * OFFSETS + sim.random().nextInt(6),
                sim.random().nextInt(4) == 0 ? null : sim.random().nextLong(1000),
                sim.elapsed().toNanos());
        partitions.get(partition).put(offset, entry);
        // A transaction's marker takes an offset, and no consumer is given it.
        ends = ends.with(partition, offset + (sim.random().nextInt(3) == 0 ? 2 : 1));
    }

    @Override
    void strike() {
        if (partitions.size() < MOST_PARTITIONS && sim.random().nextInt(4) == 0) {
            partitions.add(new TreeMap<>());
        } else {
            int aborted = sim.random().nextInt(partitions.size());
            ends = ends.with(aborted, ends.of(aborted) + 3);
        }
    }

    @Override
    Counters acknowledged() {
        return ends;
    }

    @Override
    ModelDescription describe(ModelDescription known) {
        return known.following(
                source.name(),
                Stream.of("records", "latest")
                        .map(name -> new ModelTable(name, true, false, 0, 0, false, new TreeMap<>()))
                        .toList(),
                sim.random());
    }

    @Override
    String query() {
        return "SELECT k, v, doc FROM events.records UNION ALL SELECT k, v, doc FROM events.latest";
    }

    /** Each partition must be there up to some offset, with every record once. */
    @Override
    Shown check(Map<List<Long>, Long> rows) {
        Map<Long, Long> shown = tableIn(rows, RECORDS);
        Map<Long, Long> records = new TreeMap<>();
        Map<Long, Long> latest = new TreeMap<>();
        long last = 0;
        long missed = Long.MAX_VALUE;
        for (int partition = 0; partition < partitions.size(); partition++) {
            for (Map.Entry<Long, Entry> each : partitions.get(partition).entrySet()) {
                long place = partition * OFFSETS + each.getKey();
                Entry entry = each.getValue();
                if (!shown.containsKey(place)) {
                    missed = Math.min(missed, entry.sentNanos);
                    break;
                }
                last = Math.max(last, entry.sentNanos);
                records.put(place, entry.key);
                latest.compute(entry.key, (_, _) -> entry.value);
            }
        }
        assertThat(List.of(shown, tableIn(rows, LATEST)))
                .as("events %s", CaptureScenario.WRONG_ROWS)
                .isEqualTo(List.of(records, latest));
        return new Shown(last, missed);
    }

    @Override
    ProbeReadings.Finding find(Pair readings, RecentLog log) {
        return new ProbeReadings.Finding.Found(
                readings.first().equals(readings.second())
                        ? log.lastWithin(cursor -> Counters.of(cursor).equals(readings.first()), (_, _) -> false)
                        : OptionalLong.empty(),
                log.standing().head());
    }

    @Override
    Feed connect(Watch link, Standing log, Consumer<Observation> observer) {
        return new Feed(link, log, observer) {
            @Override
            boolean canGoOn() {
                return true;
            }

            // The stream starts at the first offsets, so the tables must start empty.
            @Override
            ModelDescription startAgain() {
                cursor = Counters.NONE;
                return ModelDescription.NONE;
            }

            @Override
            void fetch(long ticket) {
                RowBuilder edits = new RowBuilder();
                for (int partition = 0; partition < partitions.size(); partition++) {
                    long upto = Math.min(
                            ends.of(partition),
                            cursor.of(partition) + sim.random().nextInt(12));
                    if (upto > cursor.of(partition)) {
                        addEdits(partition, upto, edits);
                        cursor = cursor.with(partition, upto);
                    }
                }
                if (edits.length() > 0) {
                    numbering.commit(0, edits);
                }
                tell(new Observation.Batch(null, null, List.of(numbering.take(cursor.toCursor())), ticket));
            }

            @Override
            public void snapshot(Chunk chunk) {
                throw new AssertionError("a topic has no snapshot");
            }

            private void addEdits(int partition, long upto, RowBuilder edits) {
                partitions.get(partition).subMap(cursor.of(partition), upto).forEach((offset, entry) -> {
                    long place = partition * OFFSETS + offset;
                    Edits.insert(
                            edits,
                            tables.named("records").table().id(),
                            keyOf(place),
                            rowOf(place, entry.key, RECORDS));
                    Edits.put(
                            edits,
                            tables.named("latest").table().id(),
                            keyOf(entry.key),
                            entry.value == null ? null : rowOf(entry.key, entry.value, LATEST));
                });
            }
        };
    }
}
