package io.freshet.sinks.run;

import io.freshet.catalog.SinkDef;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowReader;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One connection to where a sink writes. Calls block, and come one at a time. Each that writes stores the sink's progress in the same
 * transaction, and fails if anybody has claimed the target since this connection did. After a failure it is only closed.
 */
public interface Target extends AutoCloseable {
    /**
     * What a statement learns of a target.
     *
     * @param destination with all that was left to the server filled in
     * @param last whoever claimed it last, if anybody has
     * @param isNew whether that was an earlier table or topic of its name
     * @param relatives the targets that can't have a sink beside this one
     */
    record Inspection(
            SinkDef.Destination destination,
            @Nullable Holder last,
            boolean isNew,
            List<SinkDef.Destination> relatives) {
        public Inspection(SinkDef.Destination destination, @Nullable Holder last, boolean isNew) {
            this(destination, last, isNew, List.of());
        }
    }

    /** How a claim has ended. */
    sealed interface Claim {}

    /**
     * The target is this connection's to write.
     *
     * @param shown what readers see, or null if that is not known to be a version of this sink's view
     * @param staged the load that was under way, if it can be continued
     * @param enforcesKey whether the target refuses a second row with a key
     */
    record Granted(@Nullable ViewVersion shown, @Nullable Staged staged, boolean enforcesKey) implements Claim {}

    record Outranked(Holder by) implements Claim {}

    /** Checks that the target can take the view, and makes it if it is missing. It refuses one that holds data which no sink wrote. */
    Inspection prepare(Holder holder) throws TargetException;

    /** As {@link #prepare}, whoever wrote the target's data. */
    default Inspection prepareAdoption(Holder holder) throws TargetException {
        throw cannotAdopt();
    }

    /** Lets the first claim in this epoch overwrite and delete all that the target holds now. To any other it means nothing. */
    default void noteAdoption(long epoch) throws TargetException {
        throw cannotAdopt();
    }

    private static SqlException cannotAdopt() {
        return new SqlException(SqlState.FEATURE_NOT_SUPPORTED, "only a sink into PostgreSQL can adopt its target");
    }

    /** Connects, and changes nothing. It loads the code that a claim will need. */
    void rehearse() throws TargetException;

    /** Fences every earlier connection, and ends its transaction. A holder that is outranked changes and makes nothing. */
    Claim claim(Holder holder, Permit permit) throws TargetException;

    /** Gets the rows of the version that it shows, before the first commit, if it doesn't enforce the key. It doesn't block. */
    default void resumeFrom(List<RowBatch> rows) {}

    /** Whether it has something of its own to write, so that a commit is due even without changes. It doesn't block. */
    default boolean needsCommit() {
        return false;
    }

    /** Takes the target from what it shows to a later version, at once. */
    void commit(KeyedChanges changes, ViewVersion version) throws TargetException;

    /** Takes the next piece of a load. The first begins it afresh. */
    void stage(List<RowBatch> rows, boolean isFirst, Staged progress) throws TargetException;

    /** Ends a load: makes the target equal to its rows, and changes only those that differ. */
    void publish(ViewVersion version) throws TargetException;

    /** What the last load has left beside the view's rows, in words. Changes go on, but the target shows no version. It doesn't block. */
    default Optional<String> strays() {
        return Optional.empty();
    }

    /**
     * Checks, without writing, that the target still is as this connection left it.
     *
     * @param isLoaded whether it is taken to show a version, so that its rows matter too
     */
    void verify(boolean isLoaded) throws TargetException;

    /** Adds bytes that two rows share exactly if the target takes them to have one key. It doesn't block, and any thread may call it. */
    RowBuilder addKey(RowReader row, RowBuilder out);

    /** Any thread may call it, even during another call, which then fails. */
    @Override
    void close();
}
