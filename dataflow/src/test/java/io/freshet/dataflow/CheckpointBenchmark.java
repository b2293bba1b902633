package io.freshet.dataflow;

import io.freshet.core.Check;
import io.freshet.core.row.RowBatch;
import io.freshet.dataflow.state.Tape;
import io.freshet.plan.TableDef;
import io.freshet.plan.ViewDef;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Times each of Lumen's groups: a fill, a checkpoint, a restore, and the replay of ten seconds of full load. Arguments: the scale and a file. */
final class CheckpointBenchmark {
    private CheckpointBenchmark() {}

    public static void main(String[] args) throws IOException {
        Lumen lumen = new Lumen(System.nanoTime(), Double.parseDouble(args[0]));
        List<Map<TableDef, RowBatch>> steps =
                Stream.generate(() -> lumen.commits(1000)).limit(400).toList();
        for (List<ViewDef> views : lumen.groups()) {
            measure(lumen, views, steps, Path.of(args[1]));
        }
    }

    private static void measure(Lumen lumen, List<ViewDef> views, List<Map<TableDef, RowBatch>> steps, Path path)
            throws IOException {
        Dataflow dataflow = Dataflow.compile(views, lumen.views(), 1, lumen.hints());
        Ranges original = new Ranges(dataflow, 1, Limits.NONE);
        List<Runnable> feeds = original.inputs().stream()
                .flatMap(input -> lumen.startingRows(input.table()).stream()
                        .flatMap(rows -> original.slice(input.table(), rows).stream()))
                .toList();
        long start = System.nanoTime();
        feeds.forEach(Runnable::run);
        original.completeStep(_ -> {});
        long filled = System.nanoTime();
        try (FileChannel file = FileChannel.open(path, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
            Tape tape = new Tape(file, false);
            original.copyState(tape);
            tape.finish();
        }
        long saved = System.nanoTime();
        Ranges restored = new Ranges(dataflow, 1, Limits.NONE);
        restored.completeStep(_ -> {});
        try (FileChannel file = FileChannel.open(path)) {
            restored.copyState(new Tape(file, true));
        }
        long loaded = System.nanoTime();
        long actual = replay(restored, steps);
        long replayed = System.nanoTime();
        Check.that(actual == replay(original, steps), "the restored copy's output differs");
        System.out.printf(
                "%s: %d MB, fill %.2f s, write %.2f s, restore %.2f s, replay %.2f s%n",
                views.getFirst().sources(),
                Files.size(path) >> 20,
                (filled - start) / 1e9,
                (saved - filled) / 1e9,
                (loaded - saved) / 1e9,
                (replayed - loaded) / 1e9);
        Files.delete(path);
    }

    /** Returns a hash of all the output. */
    private static long replay(Ranges ranges, List<Map<TableDef, RowBatch>> steps) {
        long[] hash = {0};
        for (Map<TableDef, RowBatch> changes : steps) {
            changes.forEach(ranges::feed);
            ranges.completeStep(delta -> hash[0] = 31 * hash[0] + delta.hashCode());
        }
        return hash[0];
    }
}
