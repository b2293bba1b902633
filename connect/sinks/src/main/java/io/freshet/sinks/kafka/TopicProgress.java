package io.freshet.sinks.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import io.freshet.connect.sinks.Holder;
import io.freshet.connect.sinks.TargetException;
import io.freshet.connect.sinks.ViewVersion;
import io.freshet.core.Frontier;
import java.io.IOException;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The value of a progress topic's records, as JSON.
 *
 * @param frontier what the topic's records add up to; null during a first load, and while that is not known
 * @param complete whether the first load has ended
 * @param topicId tells the topic from an earlier one of its name
 * @param offsets where the sink's records end in each partition. A partition that is shorter has lost some.
 */
record TopicProgress(
        @Nullable String frontier,
        boolean complete,
        long moment,
        Holder holder,
        String topicId,
        int partitions,
        Map<Integer, Long> offsets) {
    /** A progress topic's name is its topic's, and then this. */
    static final String SUFFIX = ".freshet-progress";

    private static final ObjectMapper JSON = new ObjectMapper()
            .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES);

    static TopicProgress parse(byte[] value) throws TargetException {
        try {
            return JSON.readValue(value, TopicProgress.class);
        } catch (IOException e) {
            throw new TargetException(
                    TargetException.Kind.REFUSED, "its progress topic ends in a record that no sink wrote");
        }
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
                version.frontier().toString(), true, version.moment(), holder, topicId, partitions, offsets);
    }

    TopicProgress heldBy(Holder other) {
        return new TopicProgress(frontier, complete, moment, other, topicId, partitions, offsets);
    }

    TopicProgress endingAt(Map<Integer, Long> ends) {
        return new TopicProgress(frontier, complete, moment, holder, topicId, partitions, ends);
    }
}
