package io.freshet.sinks.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.sinks.run.Holder;
import io.freshet.sinks.run.TargetException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TopicProgressTest {
    @Test
    void itsFieldsKeepTheNamesThatTopicsHave() throws TargetException {
        TopicProgress progress = new TopicProgress(
                "a:1", true, 2, new Holder(3, 4, 5, 6), "id", List.of(), 1, Map.of(0, 9L), Map.of(0, 7L), null);

        assertThat(new String(progress.toBytes(), UTF_8))
                .contains("\"vouched\":{\"0\":7}", "\"offsets\":{\"0\":9}", "\"topic_id\":\"id\"")
                .doesNotContain("validated");
        assertThat(TopicProgress.parse(progress.toBytes())).isEqualTo(progress);
    }
}
