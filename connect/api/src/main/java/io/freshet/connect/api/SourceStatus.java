package io.freshet.connect.api;

import io.freshet.catalog.ServerUrl;
import io.freshet.core.codec.Tag;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * What a source's leader knows of its servers.
 *
 * @param trouble why it is not {@link State#STREAMING}, as a clause that can follow "where"; parts of it may be {@link Confidential}
 * @param primary null while no listed server is known to be the primary
 * @param decoding the server that is read, if any
 * @param replayed how far that server has come
 * @param slotBytes the most log that any server keeps for the source's slot
 * @param snapshotRows how many rows the snapshot in progress has copied
 * @param leftOut the published tables and columns that can't be followed, and why
 * @param place where the log stands in the upstream's own terms, such as a set of GTIDs, unless its positions say that
 */
public record SourceStatus(
        State state,
        @Nullable String trouble,
        @Nullable Primary primary,
        @Nullable String decoding,
        long replayed,
        long slotBytes,
        long snapshotRows,
        int snapshotPercent,
        List<String> leftOut,
        @Nullable String place) {
    /** What a leader says until it has looked at the servers. */
    public static SourceStatus starting() {
        return new SourceStatus(State.STARTING, "capture is starting", null, null, 0, 0, 0, 0, List.of(), null);
    }

    /**
     * The part of it that a connector knows.
     *
     * @param trouble why the source gives no moments even while its stream runs, or null
     */
    public record Servers(
            @Nullable Primary primary,
            @Nullable String decoding,
            long replayed,
            long slotBytes,
            List<String> leftOut,
            @Nullable String trouble,
            @Nullable String place) {
        public Servers(
                @Nullable Primary primary,
                @Nullable String decoding,
                long replayed,
                long slotBytes,
                List<String> leftOut,
                @Nullable String trouble) {
            this(primary, decoding, replayed, slotBytes, leftOut, trouble, null);
        }
    }

    /** With this as its trouble, unless it has another. */
    public SourceStatus orTroubledBy(@Nullable String lesser) {
        return trouble != null || lesser == null
                ? this
                : new SourceStatus(
                        state,
                        lesser,
                        primary,
                        decoding,
                        replayed,
                        slotBytes,
                        snapshotRows,
                        snapshotPercent,
                        leftOut,
                        place);
    }

    /** Whether it is taking a snapshot, or copying tables beside the stream. */
    public boolean isCopying() {
        return state == State.SNAPSHOTTING || snapshotRows > 0;
    }

    public enum State {
        @Tag(1)
        WAITING,
        @Tag(2)
        SNAPSHOTTING,
        @Tag(3)
        STREAMING,
        /** It will not go on until an operator acts. */
        @Tag(4)
        STOPPED,
        /** A new leader has yet to find out which of those it is. Users see it as waiting. */
        @Tag(5)
        STARTING;

        public String label() {
            return (this == STARTING ? WAITING : this).name().toLowerCase(Locale.ROOT);
        }
    }

    /**
     * The server that takes the commits, or one of several that do.
     *
     * @param position how far it had flushed its log when it last answered
     */
    public record Primary(ServerUrl server, HistoryId historyId, long position, boolean hasHold, boolean answers) {}
}
