package io.freshet.bench.branch;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.freshet.bench.data.Copy;
import io.freshet.bench.drive.Desk;
import java.util.List;
import java.util.Map;

/** What a driver and a branch say to each other, in the order of a run. Times are by the sender's clock. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
sealed interface Note {
    record Challenge(String nonce) implements Note {}

    /** That the branch knows the cluster's password. */
    record Proof(String digest) implements Note {}

    /**
     * The branch's part in the run.
     *
     * @param gateways their addresses
     * @param audiences the desks of each
     */
    record Brief(
            Copy copy,
            int rate,
            Map<String, Long> loaded,
            List<String> gateways,
            List<String> losing,
            long seed,
            List<List<Desk>> audiences)
            implements Note {}

    record Subscribed() implements Note {}

    record Ping(long sent) implements Note {}

    record Pong(long sent, long heard) implements Note {}

    /** For each source, positions and their times in turn. With the earlier notes', these are all until {@code asOf}. */
    record Acknowledged(long asOf, Map<String, long[]> commits) implements Note {}

    record Opened(long lengthNanos) implements Note {}

    record Closed() implements Note {}

    /** The branch is to report, once its views hold these positions. */
    record Finish(Map<String, Long> heads) implements Note {}

    /** Both are in JSON. */
    record Result(String report, String samples) implements Note {}

    record Failed(String why) implements Note {}
}
