package io.freshet.source.state;

import io.freshet.consensus.write.Fates;
import io.freshet.core.codec.Codec;
import io.freshet.plan.TableDef;
import io.freshet.source.log.LogEntry;
import io.freshet.source.log.LogPoint;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A piece of a {@link DatabaseImage}: one header, and then rows. */
sealed interface ImagePiece {
    Codec<ImagePiece> CODEC = Codec.of(ImagePiece.class);

    /** The format of images, and of the log entries that follow them. */
    int VERSION = 2;

    record Header(
            int version,
            LogPoint point,
            List<TableHeader> tables,
            long firstPiece,
            List<StagedHeader> staged,
            List<Receipts.Issued> receipts,
            Fates.@Nullable Image fates)
            implements ImagePiece {}

    /** Entries of a table, or of the overlay that is staged for it: a key and a value each, as byte strings. */
    record Rows(long tableId, boolean staged, byte[] entries) implements ImagePiece {}

    record TableHeader(long id, @Nullable TableDef definition, boolean retired, List<LogEntry.IndexedColumn> indexes) {}

    record StagedHeader(long tableId, boolean hidesTable, long addedRows) {}
}
