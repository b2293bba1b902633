package io.freshet.kafka.feed;

import io.freshet.core.ClusterVersion;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Tells the cuts that may split a transaction, which are no frontiers unless the source has asked for that. It belongs to its connection's thread. */
final class Wholeness implements AutoCloseable {
    private static final long NOTICE_NANOS = Duration.ofSeconds(2).toNanos();

    private final boolean isWaived;
    private final Lookahead lookahead;
    private final Producers producers = new Producers();

    /** Any transaction that their logs now have beyond the cut may be the rest of one that was taken unseen, as by an earlier connection. */
    private final Set<String> unsearched = new HashSet<>();

    /** The last offset of those transactions. */
    private final Map<TopicPartition, Long> toPass = new HashMap<>();

    /** Whether enough is known of what lies beyond the last cut. */
    private boolean isSearched;

    private @Nullable Long splitSinceNanos;
    private volatile @Nullable String heldBack;

    Wholeness(Brokers brokers, boolean isWaived) {
        this.lookahead = new Lookahead(brokers);
        this.isWaived = isWaived;
    }

    void onTaken(String topic, Run run) {
        if (isChecked()) {
            run.ownShares().forEach(share -> producers.add(share, new TopicPartition(topic, run.partition())));
        }
    }

    /** @param doubted those that may have the rest of a transaction which nobody has looked for there */
    void onOtherTopics(Set<String> all, Set<String> doubted) {
        lookahead.forget();
        unsearched.addAll(doubted);
        unsearched.retainAll(all);
        toPass.keySet().removeIf(partition -> !all.contains(partition.topic()));
    }

    /** Whether the log may have part of a transaction now. */
    boolean mayHaveParts() {
        return isWaived || !unsearched.isEmpty() || !toPass.isEmpty() || !producers.isEmpty();
    }

    /** Whether a new table of this topic may lack the rest of a transaction that other tables have, at the last cut. */
    boolean doubts(String topic) {
        return isChecked()
                && (unsearched.contains(topic)
                        || toPass.keySet().stream()
                                .anyMatch(partition -> partition.topic().equals(topic)));
    }

    /**
     * The stream has come to this cut.
     *
     * @param shown the topics that have a table which can be read. The others only {@linkplain #doubts wait} to become so.
     */
    boolean isSplitBy(Cut cut, List<Brokers.Topic> topics, Set<String> shown) {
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
        boolean isSplit = !isSearched
                || shown.stream().anyMatch(this::doubts)
                || producers.restIn(lookahead.shares(), cut).isPresent();
        if (!isSplit) {
            producers.clear();
        }
        return isSplit;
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
        boolean searches = unsearched.stream().anyMatch(cut.ends()::containsKey);
        isSearched = (!searches && producers.isEmpty())
                || (!searches && producers.restIn(lookahead.shares(), cut).isPresent())
                || lookahead.read(cut, topics);
        if (!isSearched) {
            return Optional.of("it has yet to find where its topics' transactions end");
        }
        lookahead.shares().forEach((partition, shares) -> {
            if (unsearched.contains(partition.topic())) {
                shares.forEach(share -> toPass.put(partition, share.last()));
            }
        });
        unsearched.removeAll(cut.ends().keySet());
        return restIn(cut)
                .map(partition -> "an open transaction in partition " + partition.partition() + " of topic "
                        + partition.topic() + " may hold back part of a committed one");
    }

    private Optional<TopicPartition> restIn(Cut cut) {
        toPass.entrySet().removeIf(last -> {
            long[] ends = cut.endsOf(last.getKey().topic());
            return last.getKey().partition() < ends.length && ends[last.getKey().partition()] > last.getValue();
        });
        return toPass.keySet().stream().findFirst().or(() -> producers.restIn(lookahead.shares(), cut));
    }
}
