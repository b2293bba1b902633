package io.freshet.sinks.kafka;

import io.freshet.catalog.SinkDef;
import io.freshet.core.storage.Scratch;
import io.freshet.sinks.run.Holder;
import io.freshet.sinks.run.Survey;
import io.freshet.sinks.run.Survey.Authorship;
import io.freshet.sinks.run.TargetException;
import io.freshet.sinks.run.ViewVersion;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * The one inspection of a topic. It goes by the records that are there, so it needs no memory of an earlier failure.
 *
 * @param progress what a claim stores: the last, if the holder goes on from it, and otherwise that of a topic which awaits a load
 * @param isNew whether the last progress, if there is one, is of an earlier topic of its name
 */
record TopicSurvey(TopicProgress progress, boolean isNew) {
    static final String FOREIGN_RECORDS =
            "it has records that no sink wrote, whose keys would be deleted: delete those keys, or use a new topic";

    /**
     * Refuses a topic that this holder may not write, and has one that it may compacted.
     *
     * @param ends how far to read
     */
    static TopicSurvey of(
            TopicAdmin admin,
            TopicDescription topic,
            @Nullable TopicProgress last,
            Map<TopicPartition, Long> ends,
            Holder holder,
            RecordKeys keys,
            Scratch scratch)
            throws ExecutionException, InterruptedException, TargetException {
        String id = topic.topicId().toString();
        TopicProgress own = last != null && last.topicId().equals(id) ? last : null;
        TopicProgress.Layout layout = new TopicProgress.Layout(admin.starts(topic), keys.marksJsonNulls());
        TopicContents contents =
                new TopicContents(ends.size(), new Seals(id, last, holder.epoch() != SinkDef.STOPPED), scratch);
        // A load ends only without foreign values, so a topic that is as it was left has none.
        ViewVersion intactAt =
                own != null && layout.equals(own.layout()) && admin.endsAt(own.offsets(), ends) ? own.shown() : null;
        if (intactAt == null) {
            admin.readAll(ends, contents::add);
        }
        Authorship authorship = !contents.hasForeignValues()
                ? Authorship.SINKS
                : own != null && contents.hasSinksRecords() ? Authorship.MIXED : Authorship.OTHERS;
        ViewVersion shown =
                new Survey(last == null ? null : last.holder(), authorship, intactAt).admit(holder, FOREIGN_RECORDS);
        admin.requireKeeping();
        if (own != null && shown != null) {
            return new TopicSurvey(own.heldBy(holder), false);
        }
        // Kafka keeps no order between partitions, so a key that moved could reach a consumer as a value and then a
        // tombstone.
        boolean keepsSpread = own != null && ends.values().stream().anyMatch(end -> end > 0);
        return new TopicSurvey(
                new TopicProgress(
                        null,
                        own != null ? own.complete() : last == null && contents.hasSinksRecords(),
                        0,
                        holder,
                        id,
                        own != null
                                ? own.formerIds()
                                : last != null && contents.hasSinksRecords() ? last.allIds() : List.of(),
                        own != null && keepsSpread ? own.partitions() : contents.spread(),
                        own != null && intactAt != null ? own.offsets() : contents.ends(),
                        own != null && intactAt != null ? own.validated() : contents.validated(),
                        layout),
                own == null);
    }
}
