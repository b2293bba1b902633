package io.freshet.source.wire;

import io.freshet.consensus.Bookmark;
import io.freshet.runtime.net.Protocol;
import java.util.List;

/** Between a gateway, which remembers how far a source's log has got, and the primary.  */
public final class WitnessProtocol {
    public static final Protocol<Testimony, Accepted> PROTOCOL =
            Protocol.of("source-witness", 1, Testimony.class, Accepted.class);

    private WitnessProtocol() {}

    /** Places that the log has been through. */
    public record Testimony(List<Bookmark> seen) {}

    /** A primary that takes requests has this bookmark stand for those of a testimony, and for all that came before it. */
    public record Accepted(List<Bookmark> replaced, Bookmark bookmark) {}
}
