package io.freshet.controller;

import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.CatalogDelta;
import io.freshet.consensus.Bookmark;
import io.freshet.consensus.write.TransactionId;
import io.freshet.controller.moments.ExpiryClock;
import io.freshet.controller.placement.Placement;
import io.freshet.controller.protocol.CatalogWrites;
import io.freshet.core.Frontier;
import io.freshet.core.SqlError;
import io.freshet.core.codec.Codec;
import io.freshet.core.codec.Since;
import io.freshet.core.codec.Tag;
import io.freshet.runtime.config.Membership;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** An entry of the replicated log. */
sealed interface Command {
    Codec<Command> CODEC = Codec.of(Command.class);

    /** A real moment, with places in its built-in sources' logs, which it lacked before format 4. */
    @Tag(1)
    record AddMoment(
            Frontier frontier,
            long timeMicros,
            long tickMicros,
            @Nullable Map<String, Bookmark> bookmarks) implements Command {}

    /** Only formats 2 to 4 logged changes, which were checked as they were applied. See {@link EarlierCommands}. */
    @Tag(2)
    record ChangeCatalog(List<CatalogChange> changes) implements Command {}

    /** Likewise, for a client's change. */
    @Tag(3)
    record WriteCatalog(long writer, CatalogWrites.Change change) implements Command {}

    @Tag(4)
    record Decide(TransactionId transaction) implements Command {}

    /** Gives out the next series of transaction ids, which is {@code first} if none has been given out. */
    @Tag(5)
    record NewSeries(long first) implements Command {}

    @Tag(6)
    record Place(Placement.Change change) implements Command {}

    /**
     * Gives closing drafts their names, from the next moment in this log on. Since format 5 it is part of a {@link CommitCatalog}.
     *
     * @param outdated by its draft's id, what is known of each predecessor that this build doesn't show; null before format 4
     */
    @Tag(7)
    record SwitchViews(List<Long> drafts, @Nullable Map<Long, OutdatedRows> outdated) implements Command {
        SwitchViews(List<Long> drafts) {
            this(drafts, null);
        }
    }

    /** Does nothing unless the epoch is later than the logged one. */
    @Tag(8)
    record SetMembership(Membership membership) implements Command {}

    /** A dropped table's source has freed its rows. */
    @Tag(9)
    record TableFreed(long id) implements Command {}

    /** The store shards' logs have gone this far. */
    @Tag(10)
    record WitnessShards(Map<Integer, Bookmark> bookmarks) implements Command {}

    /**
     * A source has lost commits that moments name. Its runs stop, and none starts until it has a moment again: when it has
     * those commits back, or once no view reads it.
     */
    @Tag(11)
    record DisownSource(String source) implements Command {}

    /** Unless the catalog has this new table, whose rows its source has committed, it never will, and the rows are freed. */
    @Tag(20)
    record AbortTable(long id, String source) implements Command {}

    /**
     * What the leader has made of a change to the catalog.
     *
     * @param delta null if the catalog stays as it is
     * @param request a client's, which takes effect at most once however often it is logged
     * @param switched the drafts that take their names by it
     */
    @Tag(40)
    record CommitCatalog(
            @Nullable CatalogDelta delta,
            CatalogReceipts.@Nullable Request request,
            @Nullable SqlError refusal,
            @Nullable SwitchViews switched)
            implements Command {}

    /** It counts only while some table expires. */
    @Tag(21)
    @Since(8)
    record MarkExpiryClock(ExpiryClock.Mark mark) implements Command {}

    /** An encoded change of formats 2 to 4, and the format of the last release that replayed it, if that was not 0.4.0. */
    @Tag(50)
    record AsReadIn(int format, byte[] command) implements Command {}
}
