package io.freshet.worker.exchange;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.core.Hashing;
import io.freshet.core.KeyRange;
import java.util.List;
import java.util.Optional;

/**
 * What two key ranges must agree on to exchange rows. Workers of different builds may not, and one key's rows would
 * then end up in two places without any error.
 *
 * @param plan a hash of the dataflow's operators, in order
 * @param hashing a hash of where some sample keys go
 */
record Routing(long plan, long hashing) {
    /** Long enough to take every path through the hash function. */
    private static final int SAMPLE_BYTES = 100;

    static Routing of(List<String> operators, int ranges) {
        return new Routing(Hashing.hash(String.join("\n", operators).getBytes(UTF_8)), sampleHashing(ranges));
    }

    /** How a peer's differs from this one, in words that follow the peer's name. Nothing if it doesn't. */
    Optional<String> differenceOf(Routing peer) {
        if (peer.hashing != hashing) {
            return Optional.of("hashes keys differently: it is of another build");
        }
        return peer.plan == plan ? Optional.empty() : Optional.of("has compiled another plan: it is of another build");
    }

    private static long sampleHashing(int ranges) {
        byte[] key = new byte[SAMPLE_BYTES];
        long all = 0;
        for (int length = 0; length < key.length; length++) {
            long hash = Hashing.hash(key, 0, length);
            all = Hashing.combine(Hashing.combine(all, hash), KeyRange.indexOf(Hashing.hash(hash), ranges));
            key[length] = (byte) hash;
        }
        return all;
    }
}
