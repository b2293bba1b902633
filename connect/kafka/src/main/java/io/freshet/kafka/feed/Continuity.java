package io.freshet.kafka.feed;

import io.freshet.connect.api.Stall;
import io.freshet.kafka.decode.TableSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What a topic's description says has become of it since a table last read it. A loss is first logged, and stops the source. Only a
 * RESYNC that finds it in the log accepts it.
 *
 * @param place where the table goes on, or with its loss where it has stopped
 * @param accepted what it now goes on without
 */
record Continuity(Place place, List<Gap> accepted) {
    record Gap(int partition, long offset, String reason) {}

    /**
     * @param topic null if there is none of the table's name
     * @param isResynced whether a RESYNC has come since the place was logged
     */
    static Continuity of(TableSpec spec, Place last, Brokers.@Nullable Topic topic, boolean isResynced) {
        Place.Loss loss = last.loss();
        boolean wasGone = loss != null && loss.resumeAt().containsKey(Place.Loss.WHOLE_TOPIC);
        if (topic == null || !topic.id().equals(last.topicId())) {
            String reason =
                    "topic " + spec.topic() + " has been made again, or the brokers are those of another cluster";
            if (topic != null && isResynced && (wasGone || (loss != null && spec.isKeyed()))) {
                return new Continuity(
                        Place.in(topic, false).numberedUpTo(last.serial()),
                        List.of(new Gap(Place.Loss.WHOLE_TOPIC, 0, reason)));
            }
            return stoppedAt(last, new Place.Loss(reason, Map.of(Place.Loss.WHOLE_TOPIC, 0L)));
        }
        if (loss != null && !wasGone) {
            return isResynced ? accept(spec, last, loss, topic) : stoppedAt(last, loss);
        }
        // If the topic is back, all that its absence hid will be found again.
        Continuity found = pastRetention(last.with((Place.Loss) null), topic);
        return found.accepted.isEmpty()
                ? found
                : stoppedAt(last, new Place.Loss(found.accepted.getFirst().reason, Map.of()));
    }

    static Stall stop(TableSpec spec, String reason) {
        return Stall.stopped("table " + spec.table().qualifiedName() + " can't go on, because " + reason
                + ". ALTER SOURCE " + spec.table().source()
                + (spec.isKeyed()
                        ? " RESYNC reads it again from what the topic has"
                        : " RESYNC keeps its rows, and goes on with what the topic has"));
    }

    private static Continuity stoppedAt(Place last, Place.Loss loss) {
        return new Continuity(last.with(loss), List.of());
    }

    /** Retention and the cleaner have gone on since the loss was logged, so what they have taken by now is accepted with it. */
    private static Continuity accept(TableSpec spec, Place last, Place.Loss loss, Brokers.Topic topic) {
        List<Gap> gaps = new ArrayList<>();
        loss.resumeAt().forEach((partition, offset) -> gaps.add(new Gap(partition, offset, loss.reason())));
        Place now = Place.in(topic, true);
        List<Place.Offset> offsets = IntStream.range(0, sizeOf(last, topic))
                .mapToObj(partition -> (loss.resumeAt().containsKey(partition)
                                ? new Place.Offset(loss.resumeAt().get(partition), -1, 0)
                                : last.of(partition))
                        .excusing(now.of(partition).next()))
                .toList();
        Continuity rest = pastRetention(last.with(offsets).with((Place.Loss) null), topic);
        gaps.addAll(rest.accepted);
        if (!spec.isKeyed()) {
            return new Continuity(rest.place, gaps);
        }
        Truncation truncation = loss.truncatedAtMillis() == Long.MIN_VALUE
                ? last.truncation().cutAt(loss.resumeAt())
                : last.truncation().then(loss.truncatedAtMillis(), loss.resumeAt());
        return new Continuity(
                Place.in(topic, false).with(truncation),
                gaps.isEmpty() ? List.of(new Gap(Place.Loss.WHOLE_TOPIC, 0, loss.reason())) : gaps);
    }

    private static Continuity pastRetention(Place last, Brokers.Topic topic) {
        List<Gap> gaps = new ArrayList<>();
        List<Place.Offset> offsets = new ArrayList<>();
        for (int partition = 0; partition < sizeOf(last, topic); partition++) {
            Place.Offset offset = last.of(partition);
            long first = partition < topic.firsts().size() ? topic.firsts().get(partition) : 0;
            long needed = Math.max(offset.next(), offset.spare());
            if (first > needed) {
                gaps.add(new Gap(
                        partition,
                        needed,
                        "retention has removed offsets " + needed + " to " + (first - 1) + " of partition " + partition
                                + " of topic " + topic.name() + " before they were read"));
            }
            offsets.add(
                    first > offset.next()
                            ? new Place.Offset(first, topic.epochs().get(partition), offset.spare())
                                    .excusing(offset.excused())
                            : offset);
        }
        return new Continuity(last.with(offsets), gaps);
    }

    private static int sizeOf(Place place, Brokers.Topic topic) {
        return Math.max(place.partitions().size(), topic.firsts().size());
    }
}
