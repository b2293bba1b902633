package io.freshet.kafka.feed;

import io.freshet.connect.api.Stall;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchResponse;
import org.jspecify.annotations.Nullable;

/**
 * Asks one broker whether its logs of a topic have what was read before some {@link Mark}s: by where each one's epoch ends, and by reading
 * its {@link Anchor} again. A log loses its tail only while its broker is down or doesn't lead, so an answer holds for one connection and epoch.
 */
final class Proof {
    private static final int PARTITIONS_AT_ONCE = 256;

    /** A producer's usual limit. A bigger batch takes a fetch of its own. */
    private static final int BATCH_BYTES = 16 << 10;

    sealed interface Verdict {}

    /** @param at the mark, with what it lacked for the next proof */
    record Proved(Mark at, Leader leader, long connection) implements Verdict {}

    /**
     * @param upto the log that was read and the leader's share nothing from this offset on
     * @param isExact whether they share all before it
     */
    record Lost(Mark at, long upto, boolean isExact) implements Verdict {}

    record Unknown() implements Verdict {}

    /** @param onVerdict is not called while it is unknown */
    record Claim(TopicIdPartition partition, Mark at, Leader leader, Consumer<Verdict> onVerdict) {
        /** The leader's own ends where its log does. */
        int epoch() {
            return at.epoch() < 0 ? leader.epoch() : Math.min(at.epoch(), leader.epoch());
        }

        private long lastOffset() {
            Anchor anchor = at.anchor();
            return anchor == null ? Math.max(0, at.next() - 1) : anchor.offset();
        }
    }

    private final Line line;
    private final Fork.Witness witness;

    Proof(Wire wire, Node node, Fork.Witness witness) {
        this.line = new Line(wire, node);
        this.witness = witness;
    }

    void judge(List<Claim> all) throws Stall {
        for (List<Claim> claims :
                all.stream().gather(Gatherers.windowFixed(PARTITIONS_AT_ONCE)).toList()) {
            for (Claim claim : readAnchors(compareEpochs(claims))) {
                readAnchors(List.of(claim));
            }
        }
    }

    /** Gives those that pass. */
    private List<Claim> compareEpochs(List<Claim> claims) throws Stall {
        if (claims.getFirst().leader.epoch() < 0) {
            return claims;
        }
        List<Claim> passed = new ArrayList<>();
        for (Map.Entry<Integer, Long> each : line.endsOf(claims, Claim::epoch).entrySet()) {
            Claim claim = find(claims, each.getKey());
            long end = each.getValue();
            if (end >= 0 && end < claim.at.next()) {
                lose(claim, end, claim.epoch() < claim.leader.epoch());
            } else if (claim.at.next() > 0 && claim.at.epoch() > claim.leader.epoch()) {
                lose(claim, claim.at.next(), false);
            } else {
                passed.add(claim);
            }
        }
        return passed;
    }

    /** Gives those whose batches found no room beside the others. */
    private List<Claim> readAnchors(List<Claim> claims) throws Stall {
        List<Claim> left = new ArrayList<>();
        if (claims.isEmpty()) {
            return left;
        }
        for (PartitionData fetched : line.fetch(
                claims,
                Claim::lastOffset,
                claim -> claim.at.next() == 0 ? 0 : BATCH_BYTES,
                IsolationLevel.READ_UNCOMMITTED)) {
            Claim claim = find(claims, fetched.partitionIndex());
            if (claim.at.next() == 0 || fetched.errorCode() == Errors.OFFSET_OUT_OF_RANGE.code()) {
                // Retention has taken all that was read.
                prove(claim, claim.at.anchor());
            } else if (Wire.isFine(fetched.errorCode()) && fetched.highWatermark() > claim.lastOffset()) {
                Iterator<? extends RecordBatch> batches =
                        FetchResponse.recordsOrFail(fetched).batchIterator();
                if (batches.hasNext()) {
                    compare(claim, Anchor.in(batches.next(), claim.lastOffset()));
                } else if (claims.size() > 1) {
                    left.add(claim);
                } else {
                    compare(claim, null);
                }
            }
        }
        return left;
    }

    private void compare(Claim claim, @Nullable Anchor found) throws Stall {
        Anchor anchor = claim.at.anchor();
        if (anchor == null) {
            prove(claim, found);
        } else if (found == null) {
            new Fork(line, claim, anchor, witness).afterCleaning().ifPresent(upto -> {
                if (upto < claim.at.next()) {
                    claim.onVerdict.accept(new Lost(claim.at, upto, false));
                } else {
                    prove(claim, anchor);
                }
            });
        } else if (anchor.checksum() == found.checksum()) {
            prove(claim, anchor);
        } else {
            lose(claim, anchor.offset(), false);
        }
    }

    /** @param isTruncated whether a later leader has cut the log off at that bound */
    private void lose(Claim claim, long bound, boolean isTruncated) throws Stall {
        Anchor anchor = claim.at.anchor();
        (anchor == null ? OptionalLong.of(bound) : new Fork(line, claim, anchor, witness).before(bound))
                .ifPresent(upto -> claim.onVerdict.accept(new Lost(claim.at, upto, isTruncated && upto == bound)));
    }

    private void prove(Claim claim, @Nullable Anchor anchor) {
        claim.onVerdict.accept(
                new Proved(new Mark(claim.at.next(), claim.epoch(), anchor), claim.leader, line.connection()));
    }

    private static Claim find(Collection<Claim> claims, int partition) {
        return claims.stream()
                .filter(claim -> claim.partition.partition() == partition)
                .findFirst()
                .orElseThrow();
    }
}
