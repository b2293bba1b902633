package io.freshet.kafka.feed;

import io.freshet.connect.api.Stall;
import io.freshet.kafka.decode.TableSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * What has become of a topic since a table last read it.
 *
 * @param place where the table can go on
 * @param gaps what it lacks if it does, which takes an operator's word
 */
record Continuity(Place place, List<Gap> gaps) {
    record Gap(int partition, long offset, String reason) {}

    static Continuity of(Place last, Brokers.Topic topic) {
        if (!last.topicId().equals(topic.id())) {
            return new Continuity(
                    Place.in(topic, false).numberedUpTo(last.serial()),
                    List.of(new Gap(
                            -1,
                            0,
                            "topic " + topic.name()
                                    + " has been made again, or the brokers are those of another cluster")));
        }
        Place.Loss loss = last.loss();
        Map<Integer, Long> resumeAt = loss == null ? Map.of() : loss.resumeAt();
        List<Gap> gaps = new ArrayList<>();
        if (loss != null) {
            resumeAt.forEach((partition, offset) -> gaps.add(new Gap(partition, offset, loss.reason())));
        }
        List<Place.Offset> offsets = new ArrayList<>();
        for (int partition = 0;
                partition < Math.max(last.partitions().size(), topic.firsts().size());
                partition++) {
            Place.Offset offset = resumeAt.containsKey(partition)
                    ? new Place.Offset(resumeAt.get(partition), -1, 0)
                    : last.of(partition);
            long first = partition < topic.firsts().size() ? topic.firsts().get(partition) : 0;
            long needed = Math.max(offset.next(), offset.spare());
            if (first > needed) {
                gaps.add(new Gap(
                        partition,
                        needed,
                        "retention has removed offsets " + needed + " to " + (first - 1) + " of partition " + partition
                                + " of topic " + topic.name() + " before they were read"));
            }
            offsets.add(first > offset.next() ? new Place.Offset(first, -1, offset.spare()) : offset);
        }
        return new Continuity(
                last.with(offsets)
                        .with((Place.Loss) null)
                        .truncatedAt(loss == null ? Long.MIN_VALUE : loss.truncatedAtMillis()),
                gaps);
    }

    static Stall stop(TableSpec spec, String reason) {
        return Stall.stopped("table " + spec.table().qualifiedName() + " can't go on, because " + reason
                + ". ALTER SOURCE " + spec.table().source()
                + (spec.isKeyed()
                        ? " RESYNC reads it again from what the topic has"
                        : " RESYNC keeps its rows, and goes on with what the topic has"));
    }
}
