package io.freshet.source.state;

import io.freshet.consensus.write.Fates;
import io.freshet.core.codec.Codec;
import io.freshet.core.codec.Since;
import io.freshet.core.codec.Tag;
import io.freshet.plan.TableDef;
import io.freshet.source.Lives;
import io.freshet.source.log.Doubt;
import io.freshet.source.log.EntryWindow;
import io.freshet.source.log.LogEntry;
import io.freshet.source.log.LogPoint;
import io.freshet.source.log.Overflow;
import io.freshet.storage.MapPiece;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A piece of a {@link DatabaseImage}: one header, and then rows. */
sealed interface ImagePiece {
    Codec<ImagePiece> CODEC = Codec.of(ImagePiece.class);

    /** The format of images, and of the log entries that follow them. */
    int VERSION = 3;

    int OLDEST_VERSION = 2;

    @Tag(1)
    record Header(
            int version,
            LogPoint point,
            List<TableHeader> tables,
            long firstPiece,
            List<StagedHeader> staged,
            List<Receipts.Issued> receipts,
            Fates.@Nullable Image fates,
            @Nullable Doubt doubt,
            @Nullable Boolean hasUncheckedCommits,
            @Nullable List<Landings.Landing> landings,
            @Nullable List<BegunHeader> begun,
            @Since(Lives.SINCE) @Nullable Lives lives)
            implements ImagePiece {}

    /** Some of the entries that led up to the image, and the point before the first of them all. */
    @Tag(2)
    record Recent(EntryWindow.Tail part) implements ImagePiece {}

    @Tag(3)
    record OfMap(MapName map, MapPiece piece) implements ImagePiece {}

    /** Where a voter's {@link Overflowed} entries begin. */
    @Tag(5)
    record Undelivered(Overflow.Bounds bounds) implements ImagePiece {}

    /** One of the database's maps. */
    sealed interface MapName {}

    /** The base at depth 0, or a big transaction that is yet to be merged into it. The oldest comes first. */
    @Tag(1)
    record Layer(long tableId, int depth) implements MapName {}

    @Tag(2)
    record Staged(long tableId) implements MapName {}

    @Tag(3)
    record Index(long tableId, int column) implements MapName {}

    @Tag(4)
    record Archived() implements MapName {}

    @Tag(5)
    record Overflowed() implements MapName {}

    /** What the big transaction that began with this entry has staged for a table. */
    @Tag(150)
    record Begun(long start, long tableId) implements MapName {}

    /** Version 2's entries of a table, or of the overlay that is staged for it. */
    @Tag(4)
    record Rows(long tableId, boolean staged, byte[] entries) implements ImagePiece {}

    /** {@code rowCount} is null in version 2, whose tables have one layer. */
    record TableHeader(
            long id,
            @Nullable TableDef definition,
            boolean retired,
            List<LogEntry.IndexedColumn> indexes,
            @Nullable Long rowCount,
            @Nullable Boolean purged) {}

    record StagedHeader(long tableId, boolean hidesTable, long addedRows) {}

    record BegunHeader(long start, List<StagedHeader> staged) {}
}
