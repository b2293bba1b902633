package io.freshet.bench.verify;

import io.freshet.bench.data.Copy;
import io.freshet.bench.data.Table;
import io.freshet.bench.traffic.Change;
import io.freshet.bench.traffic.Commit;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;

/**
 * The driver's record of every row that it wrote, in two files for each table: the loaded rows, and the changed rows,
 * each after its commit's position and whether it was deleted.
 */
public final class History {
    /** A commit with more changes is a piece of a bulk load. */
    private static final int MOST_CHANGES = 100;

    private static final int BULK_CHANGES_AT_ONCE = 50_000;

    private record Entry(long position, Commit commit) {}

    /**
     * A commit that wrote or deleted rows of the batch.
     *
     * @param addedKg what they weigh afterwards, beyond the weights in the batch's files
     * @param condition in SQL, which of the rows
     */
    public record BatchEdit(long position, boolean isDelete, int addedKg, String condition) {}

    private final Path directory;
    private final Copy copy;
    private final Queue<Entry> unwritten = new ConcurrentLinkedQueue<>();
    private final Queue<Entry> unwrittenBulk = new ConcurrentLinkedQueue<>();
    private final Queue<BatchEdit> batchEdits = new ConcurrentLinkedQueue<>();

    public History(Path directory) throws IOException {
        this(directory, Copy.ALONE);
    }

    public History(Path directory, Copy copy) throws IOException {
        this.copy = copy;
        this.directory = Files.createDirectories(directory);
    }

    /** Records rows of the first load, given in COPY's text format. */
    public synchronized void loaded(Table table, String lines) {
        append(loadedFile(table), lines);
    }

    /** Never blocks, so that a busy disk can't delay an event loop. The commit is kept until the next flush. */
    public void committed(long position, Commit commit) {
        (commit.changes().size() > MOST_CHANGES ? unwrittenBulk : unwritten).add(new Entry(position, commit));
    }

    /** Records a change to the table that is read from the next copy of the workload. */
    public synchronized void borrowed(long position, boolean isDelete, String line) {
        append(borrowedFile(), position + (isDelete ? "\tt\t" : "\tf\t") + line);
    }

    public void edited(BatchEdit edit) {
        batchEdits.add(edit);
    }

    List<BatchEdit> batchEdits() {
        return List.copyOf(batchEdits);
    }

    /** Where a piece of the batch of shipments is kept, in COPY's text format. */
    public Path batchFile(int piece) {
        return directory.resolve("batch-" + piece + ".tsv");
    }

    /** A glob. */
    Path batchFiles() {
        return directory.resolve("batch-*.tsv");
    }

    Path borrowedFile() {
        return directory.resolve("borrowed.changed.tsv");
    }

    public void flush() {
        write(unwritten, Long.MAX_VALUE);
        write(unwrittenBulk, Long.MAX_VALUE);
    }

    /** Leaves most of a bulk load for later, since writing it would take a core from the cluster just when that is being timed. */
    public void flushSome() {
        write(unwritten, Long.MAX_VALUE);
        write(unwrittenBulk, BULK_CHANGES_AT_ONCE);
    }

    private synchronized void write(Queue<Entry> entries, long mostChanges) {
        Map<Table, StringBuilder> lines = new EnumMap<>(Table.class);
        for (long changes = 0; changes < mostChanges && !entries.isEmpty(); ) {
            Entry entry = entries.remove();
            changes += entry.commit().changes().size();
            for (Change change : entry.commit().changes()) {
                StringBuilder out = lines.computeIfAbsent(change.table(), _ -> new StringBuilder());
                out.append(entry.position()).append(change.isDelete() ? "\tt\t" : "\tf\t");
                change.table().appendLine(change.row(), copy, out);
            }
        }
        lines.forEach((table, text) -> append(changedFile(table), text));
    }

    /** Gives a table's recorded commits other positions. */
    public void renumber(Table table, LongUnaryOperator position) throws IOException {
        flush();
        Path file = changedFile(table);
        if (!Files.exists(file)) {
            return;
        }
        Path before = Files.move(file, file.resolveSibling(file.getFileName() + ".before"));
        try (Stream<String> lines = Files.lines(before)) {
            Stream<String> renumbered = lines.map(line -> {
                int tab = line.indexOf('\t');
                return position.applyAsLong(Long.parseLong(line, 0, tab, 10)) + line.substring(tab);
            });
            Files.write(file, renumbered.toList());
        }
        Files.delete(before);
    }

    /** Where a view is written when it is read whole. */
    public Path viewFile(String view) {
        return directory.resolve(view + ".view.tsv");
    }

    Copy copy() {
        return copy;
    }

    Path directory() {
        return directory;
    }

    public Path loadedFile(Table table) {
        return directory.resolve(table.sqlName() + ".loaded.tsv");
    }

    public Path changedFile(Table table) {
        return directory.resolve(table.sqlName() + ".changed.tsv");
    }

    private static void append(Path file, CharSequence text) {
        try {
            Files.writeString(file, text, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
