package io.freshet.flink;

import io.freshet.bench.data.Source;
import io.freshet.bench.data.Table;
import io.freshet.bench.data.Workload;
import io.freshet.bench.verify.History;
import io.freshet.core.Frontier;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.flink.table.data.GenericRowData;
import org.apache.flink.table.types.logical.LogicalType;
import org.apache.flink.types.RowKind;

/** The first commits of a benchmark's history, as Flink's changelog rows. The sources advance in proportion. */
final class Recording {
    /** The step of the rows that were loaded before any commit. */
    static final long LOAD = -1;

    /** A changelog row, and how many commits of all sources come before it. */
    record Change(long step, int keyHash, GenericRowData row) {}

    private record Line(long position, String[] fields) {}

    private final History history;
    private final Map<Source, LongSummaryStatistics> positions = new EnumMap<>(Source.class);
    private final Map<Table, List<Change>> changes = new EnumMap<>(Table.class);
    private final long recorded;
    private final long commits;

    Recording(History history, long mostCommits, Function<Table, List<LogicalType>> types) {
        this.history = history;
        for (Table table : Workload.LUMEN.tables()) {
            LongSummaryStatistics seen = positions.computeIfAbsent(table.source(), _ -> new LongSummaryStatistics());
            forEachLine(history.changedFile(table), line -> seen.accept(positionOf(line)));
        }
        recorded = Workload.LUMEN.sources().stream().mapToLong(this::commitsOf).sum();
        commits = Math.min(mostCommits, recorded);
        for (Table table : Workload.LUMEN.tables()) {
            changes.put(table, read(table, types.apply(table)));
        }
    }

    long commits() {
        return commits;
    }

    List<Change> changes(Table table) {
        return changes.get(table);
    }

    /** Where the sources stand after the last change. */
    Frontier frontier() {
        return Frontier.parse(Workload.LUMEN.sources().stream()
                .map(source -> source.sqlName() + ":" + lastPosition(source))
                .collect(Collectors.joining(",")));
    }

    private List<Change> read(Table table, List<LogicalType> types) {
        List<Change> result = new ArrayList<>();
        Map<List<String>, GenericRowData> current = new HashMap<>();
        forEachLine(history.loadedFile(table), line -> {
            String[] fields = line.split("\t");
            List<String> key = keyOf(table, fields, 0);
            current.put(key, Values.parse(fields, 0, types));
            result.add(new Change(LOAD, key.hashCode(), current.get(key)));
        });
        for (Line line : changedLines(table)) {
            List<String> key = keyOf(table, line.fields(), 2);
            GenericRowData after = line.fields()[1].equals("t") ? null : Values.parse(line.fields(), 2, types);
            GenericRowData before = after == null ? current.remove(key) : current.put(key, after);
            long step = stepOf(table.source(), line.position());
            if (before != null) {
                RowKind kind = after == null ? RowKind.DELETE : RowKind.UPDATE_BEFORE;
                result.add(new Change(step, key.hashCode(), copy(before, kind)));
            }
            if (after != null) {
                after.setRowKind(before == null ? RowKind.INSERT : RowKind.UPDATE_AFTER);
                result.add(new Change(step, key.hashCode(), after));
            }
        }
        return result;
    }

    /** The history is in the order of acknowledgement. */
    private List<Line> changedLines(Table table) {
        long last = lastPosition(table.source());
        List<Line> lines = new ArrayList<>();
        forEachLine(history.changedFile(table), line -> {
            if (positionOf(line) <= last) {
                lines.add(new Line(positionOf(line), line.split("\t")));
            }
        });
        lines.sort(Comparator.comparingLong(Line::position));
        return lines;
    }

    private long commitsOf(Source source) {
        return positions.get(source).getMax() - positions.get(source).getMin() + 1;
    }

    private long lastPosition(Source source) {
        return positions.get(source).getMin() - 1 + commitsOf(source) * commits / recorded;
    }

    private long stepOf(Source source, long position) {
        return (position - positions.get(source).getMin()) * recorded / commitsOf(source);
    }

    private static long positionOf(String line) {
        return Long.parseLong(line, 0, line.indexOf('\t'), 10);
    }

    private static List<String> keyOf(Table table, String[] fields, int first) {
        return List.of(Arrays.copyOfRange(fields, first, first + table.key().size()));
    }

    private static GenericRowData copy(GenericRowData row, RowKind kind) {
        GenericRowData copy = new GenericRowData(kind, row.getArity());
        for (int i = 0; i < row.getArity(); i++) {
            copy.setField(i, row.getField(i));
        }
        return copy;
    }

    private static void forEachLine(Path file, Consumer<String> action) {
        if (Files.exists(file)) {
            try (Stream<String> lines = Files.lines(file)) {
                lines.forEach(action);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
