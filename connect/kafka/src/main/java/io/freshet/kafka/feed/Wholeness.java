package io.freshet.kafka.feed;

import io.freshet.core.ClusterVersion;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Tells the cuts that may split a transaction, which are no frontiers unless the source has asked for that. It belongs to its connection's thread. */
final class Wholeness implements AutoCloseable {
    private static final long NOTICE_NANOS = Duration.ofSeconds(2).toNanos();

    private final boolean isWaived;
    private final Lookahead lookahead;
    private final Producers producers = new Producers();

    /** Whether an earlier connection has taken part of a transaction, for all that is known. */
    private boolean inheritsParts;

    private @Nullable Long splitSinceNanos;
    private volatile @Nullable String heldBack;

    Wholeness(Brokers brokers, boolean isWaived, boolean inheritsParts) {
        this.lookahead = new Lookahead(brokers);
        this.isWaived = isWaived;
        this.inheritsParts = inheritsParts;
    }

    void onTaken(String topic, Run run) {
        if (isChecked()) {
            run.ownShares().forEach(share -> producers.add(share, new TopicPartition(topic, run.partition())));
        }
    }

    void onOtherTopics() {
        lookahead.forget();
    }

    /** Whether the log may have part of a transaction now. */
    boolean mayHaveParts() {
        return isWaived || inheritsParts || !producers.isEmpty();
    }

    /** The stream has come to this cut. */
    boolean isSplitBy(Cut cut, List<Brokers.Topic> topics) {
        String reason = isChecked() && mayHaveParts() ? doubtOf(cut, topics).orElse(null) : null;
        if (reason == null) {
            producers.clear();
            splitSinceNanos = null;
            heldBack = null;
            return false;
        }
        long since = splitSinceNanos == null ? cut.nanos() : splitSinceNanos;
        splitSinceNanos = since;
        heldBack = cut.nanos() - since < NOTICE_NANOS
                ? null
                : reason + ". To accept parts of transactions, give the source the option transactions 'partial'";
        return true;
    }

    /** Why no cut has been a frontier for a while, or null. Any thread may ask. */
    @Nullable
    String heldBack() {
        return heldBack;
    }

    @Override
    public void close() {
        lookahead.close();
    }

    private boolean isChecked() {
        return !isWaived && ClusterVersion.spoken() >= 8;
    }

    private Optional<String> doubtOf(Cut cut, List<Brokers.Topic> topics) {
        lookahead.moveTo(cut);
        if (inheritsParts || producers.restIn(lookahead.shares(), cut).isEmpty()) {
            if (!lookahead.read(cut, topics)) {
                return Optional.of("it has yet to find where its topics' transactions end");
            }
        }
        Map<TopicPartition, Iterable<Share>> beyond = lookahead.shares();
        if (inheritsParts) {
            inheritsParts = false;
            beyond.forEach((partition, shares) ->
                    shares.forEach(share -> producers.add(share, beyond.size() == 1 ? partition : null)));
        }
        return producers
                .restIn(beyond, cut)
                .map(partition -> "an open transaction in partition " + partition.partition() + " of topic "
                        + partition.topic() + " may hold back part of a committed one");
    }
}
