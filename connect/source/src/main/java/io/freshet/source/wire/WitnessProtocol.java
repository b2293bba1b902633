package io.freshet.source.wire;

import io.freshet.consensus.Bookmark;
import io.freshet.core.codec.Since;
import io.freshet.runtime.net.Protocol;
import io.freshet.source.Lives;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Between a gateway, which remembers how far a source's log has got, and the primary.  */
public final class WitnessProtocol {
    public static final Protocol<Testimony, Accepted> PROTOCOL =
            Protocol.of("source-witness", 1, Testimony.class, Accepted.class);

    private WitnessProtocol() {}

    /**
     * Places that the log has been through.
     *
     * @param seen since the gateway started
     * @param saved what its earlier runs saw, which may lack their last second
     * @param round rises with each testimony of a run
     */
    public record Testimony(
            List<Bookmark> seen,
            @Since(Lives.SINCE) @Nullable List<Bookmark> saved,
            @Since(Lives.SINCE) @Nullable Long round) {
        public List<Bookmark> all() {
            return saved == null
                    ? seen
                    : Stream.concat(seen.stream(), saved.stream()).toList();
        }
    }

    /**
     * A primary that takes requests has this bookmark stand for those of a testimony, and for all that came before it.
     *
     * @param lives null for the first
     * @param round that of the testimony
     */
    public record Accepted(
            List<Bookmark> replaced,
            Bookmark bookmark,
            @Since(Lives.SINCE) @Nullable Lives lives,
            @Since(Lives.SINCE) @Nullable Long round) {}
}
