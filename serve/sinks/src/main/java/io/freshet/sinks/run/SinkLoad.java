package io.freshet.sinks.run;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.freshet.core.Hashing;
import io.freshet.core.row.RowBatch;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gives a target all the rows of one version, a piece at a time. It runs off the loop, one step after another. */
final class SinkLoad {
    /** What a step has left. */
    record Step(int percent, boolean isPublished) {}

    private final List<RowBatch> contents;
    private final ViewVersion version;
    private final long pieceBytes;
    private final long emptyDigest;
    private @Nullable Staged inherited;
    private int nextBatch;
    /** What is left of the batch in which the inherited rows end. */
    private RowBatch rest = RowBatch.EMPTY;

    private long rows;
    private long digest;
    private boolean hasBegun;

    /** @param inherited what an earlier connection has staged, which may be of other rows */
    SinkLoad(
            List<RowBatch> contents,
            ViewVersion version,
            SinkColumns columns,
            @Nullable Staged inherited,
            long pieceBytes) {
        this.contents = contents;
        this.version = version;
        this.inherited = inherited;
        this.pieceBytes = pieceBytes;
        this.emptyDigest = Hashing.hash(columns.all().stream()
                .map(column -> column.name() + " " + column.type())
                .collect(joining(","))
                .getBytes(UTF_8));
        this.digest = emptyDigest;
    }

    ViewVersion version() {
        return version;
    }

    Step step(Target target) throws TargetException {
        if (inherited != null) {
            skip(inherited);
            inherited = null;
        }
        if (hasBegun && rest.isEmpty() && nextBatch == contents.size()) {
            target.publish(version);
            return new Step(100, true);
        }
        List<RowBatch> piece = new ArrayList<>(List.of(counted(rest)));
        rest = RowBatch.EMPTY;
        for (long bytes = 0;
                bytes < pieceBytes && nextBatch < contents.size();
                bytes += piece.getLast().byteSize()) {
            piece.add(counted(contents.get(nextBatch++)));
        }
        target.stage(piece, !hasBegun, new Staged(version, rows, digest));
        hasBegun = true;
        return new Step((int) (99L * nextBatch / Math.max(1, contents.size())), false);
    }

    private RowBatch counted(RowBatch batch) throws TargetException {
        for (RowBatch.Cursor entry = batch.cursor(); entry.next(); ) {
            count(entry);
        }
        return batch;
    }

    private void count(RowBatch.Cursor entry) throws TargetException {
        if (entry.diff() != 1) {
            throw TargetException.repeatedRow();
        }
        rows++;
        digest += Hashing.hash(entry.data(), entry.offset(), entry.length());
    }

    /** Every mirror gives a view's rows in the order of their hashes. Nothing depends on that but the saving. */
    private void skip(Staged staged) throws TargetException {
        RowBatch.Builder beyond = RowBatch.builder();
        while (rows < staged.rows() && nextBatch < contents.size()) {
            for (RowBatch.Cursor entry = contents.get(nextBatch++).cursor(); entry.next(); ) {
                if (rows < staged.rows()) {
                    count(entry);
                } else {
                    beyond.add(entry);
                }
            }
        }
        hasBegun = rows == staged.rows() && digest == staged.digest();
        if (hasBegun) {
            rest = beyond.build();
        } else {
            nextBatch = 0;
            rows = 0;
            digest = emptyDigest;
        }
    }
}
