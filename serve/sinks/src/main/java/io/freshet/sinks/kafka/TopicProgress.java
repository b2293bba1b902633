package io.freshet.sinks.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.freshet.core.Frontier;
import io.freshet.sinks.run.Holder;
import io.freshet.sinks.run.TargetException;
import io.freshet.sinks.run.ViewVersion;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The value of a progress topic's records, as JSON.
 *
 * @param frontier what the topic's records add up to; null during a first load, and while that is not known
 * @param complete whether the first load has ended
 * @param topicId tells the topic from an earlier one of its name
 * @param formerIds those that it had on the brokers that it was moved from
 * @param partitions how many of the topic's partitions its keys are spread over
 * @param offsets where the last committed record ends, in each partition that has one
 * @param validated the offsets below which a record needs no seal: see {@link Seals}
 * @param layout null if 0.4.0 wrote it, whose offsets don't show every loss
 */
record TopicProgress(
        @Nullable String frontier,
        boolean complete,
        long moment,
        Holder holder,
        String topicId,
        List<String> formerIds,
        int partitions,
        Map<Integer, Long> offsets,
        @JsonProperty("vouched") Map<Integer, Long> validated,
        @Nullable Layout layout) {
    /** A progress topic's name is its topic's, and then this. */
    static final String SUFFIX = ".freshet-progress";

    private static final ObjectMapper JSON = new ObjectMapper()
            .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES);

    /**
     * What must stay the same from one load to the next.
     *
     * @param starts where each partition begins
     * @param marksJsonNulls see {@link RecordKeys}
     */
    record Layout(Map<Integer, Long> starts, boolean marksJsonNulls) {}

    /** That of a topic which no sink has claimed. */
    static TopicProgress none(Holder holder) {
        return new TopicProgress(null, false, 0, holder, "", List.of(), 0, Map.of(), Map.of(), null);
    }

    static TopicProgress parse(byte[] value) throws TargetException {
        try {
            if (JSON.readTree(value) instanceof ObjectNode fields) {
                fields.putIfAbsent("layout", fields.nullNode());
                fields.putIfAbsent("vouched", fields.get("offsets"));
                fields.putIfAbsent("former_ids", fields.arrayNode());
                return JSON.treeToValue(fields, TopicProgress.class);
            }
        } catch (IOException _) {
            // It is refused like any other JSON.
        }
        throw TargetException.refusal("its progress topic ends in a record that no sink wrote");
    }

    List<String> allIds() {
        return Stream.concat(formerIds.stream(), Stream.of(topicId)).toList();
    }

    byte[] toBytes() {
        return JSON.valueToTree(this).toString().getBytes(UTF_8);
    }

    @Nullable
    ViewVersion shown() {
        return frontier == null ? null : new ViewVersion(Frontier.parse(frontier), moment);
    }

    TopicProgress showing(ViewVersion version) {
        return new TopicProgress(
                version.frontier().toString(),
                true,
                version.moment(),
                holder,
                topicId,
                formerIds,
                partitions,
                offsets,
                validated,
                layout);
    }

    TopicProgress heldBy(Holder other) {
        return new TopicProgress(
                frontier, complete, moment, other, topicId, formerIds, partitions, offsets, validated, layout);
    }

    TopicProgress endingAt(Map<Integer, Long> ends) {
        return new TopicProgress(
                frontier, complete, moment, holder, topicId, formerIds, partitions, ends, validated, layout);
    }
}
