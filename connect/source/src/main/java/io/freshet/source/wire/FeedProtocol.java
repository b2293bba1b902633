package io.freshet.source.wire;

import io.freshet.core.codec.Tag;
import io.freshet.runtime.net.Protocol;
import io.freshet.source.log.CommittedEntry;
import io.freshet.source.log.LogPoint;
import java.util.List;

/** Between a replica and whoever gives it the committed log: the primary, or another replica. */
public final class FeedProtocol {
    public static final Protocol<Request, Reply> PROTOCOL = Protocol.of("source-feed", 1, Request.class, Reply.class);

    /** About the size of one message of entries. */
    public static final int MESSAGE_BYTES = 512 << 10;

    private FeedProtocol() {}

    /** What a replica sends. */
    public sealed interface Request {}

    /** Asks for the entries after this point. The primary sends them for ever, and a replica until it has no more. */
    @Tag(1)
    public record Follow(LogPoint from) implements Request {}

    /**
     * Asks a replica for the entries after this point, for ever. While it has none to send, and is itself being fed, it
     * sends empty {@link Entries} as a sign of life.
     */
    @Tag(2)
    public record Tail(LogPoint from) implements Request {}

    /** Asks the primary for an image of its state. */
    @Tag(3)
    public record Copy() implements Request {}

    /** Asks a replica for every entry that it keeps, and then the later ones. */
    @Tag(4)
    public record Past() implements Request {}

    /** Tells the primary that the replica's disk has the entries up to this sequence number. */
    @Tag(5)
    public record Synced(long sequence) implements Request {}

    /** Tells a new primary that the replica has never had an entry beyond this point, whatever its disk may have forgotten. */
    @Tag(6)
    public record Witness(LogPoint point) implements Request {}

    /** Asks a replica how much log it has {@link Kept}. */
    @Tag(7)
    public record Extent() implements Request {}

    /**
     * Tells the primary, while a big transaction is open, how far the replica has replayed.
     *
     * @param isTight whether more pieces would soon make its replay wait for a spill
     */
    @Tag(150)
    public record Replayed(long sequence, boolean isTight) implements Request {}

    /** What a feeder sends. */
    public sealed interface Reply {}

    /** The next entries. From the primary, even none say that the replica's log is of the current history. */
    @Tag(1)
    public record Entries(List<CommittedEntry> entries) implements Reply {}

    /** The feeder does not have what follows: it is too old, too new, or of another history. */
    @Tag(2)
    public record Unavailable() implements Reply {}

    @Tag(3)
    public record ImagePart(byte[] piece) implements Reply {}

    @Tag(4)
    public record ImageEnd() implements Reply {}

    /** Comes first in the answer to {@link Past}, oldest first. */
    @Tag(5)
    public record Ages(List<Age> ages) implements Reply {}

    /** The replica now has all that was committed when it began to follow, so it can be a {@link Witness} from here on. */
    @Tag(6)
    public record Level() implements Reply {}

    /** A replica has the commits after this position, in the entries up to this sequence number. */
    @Tag(7)
    public record Kept(long afterPosition, long lastSequence) implements Reply {}

    /** How long the feeder has had the entries up to a sequence number, at least. */
    public record Age(long sequence, long micros) {}
}
