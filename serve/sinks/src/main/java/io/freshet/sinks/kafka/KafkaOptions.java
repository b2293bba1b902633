package io.freshet.sinks.kafka;

import io.freshet.catalog.SinkDef;
import io.freshet.connect.api.SealedPasswords;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.kafka.access.BrokerAccess;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.sinks.run.TargetException;
import java.util.Map;

/** Reads the options of CREATE SINK, and turns them into the settings that all of a sink's clients share. */
public final class KafkaOptions {
    private static final int MAX_TOPIC_LENGTH = 249 - TopicProgress.SUFFIX.length();

    private KafkaOptions() {}

    public static SinkDef.Topic parse(Map<String, String> given, ClusterConfig config) {
        BrokerAccess access = BrokerAccess.parse(given);
        String topic = given.getOrDefault("topic", "");
        if (!topic.matches("[\\w.-]{1," + MAX_TOPIC_LENGTH + "}")
                || topic.matches("\\.\\.?")
                || topic.endsWith(TopicProgress.SUFFIX)) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "\"topic\" must be 1 to " + MAX_TOPIC_LENGTH + " letters, digits, '.', '_' and '-', and not end in "
                            + TopicProgress.SUFFIX);
        }
        return new SinkDef.Topic(
                access.brokers(),
                topic,
                access.options(),
                SealedPasswords.seal(given.getOrDefault(BrokerAccess.PASSWORD, ""), config));
    }

    static Map<String, Object> settings(SinkDef.Topic topic, ClusterConfig config) throws TargetException {
        String password = !topic.options().containsKey("user")
                ? ""
                : SealedPasswords.open(topic.sealedPassword(), config)
                        .orElseThrow(() -> new TargetException(
                                TargetException.Kind.REFUSED,
                                "its password was stored under another cluster secret: make the sink again"));
        return accessTo(topic).settings("freshet-" + topic.name(), password);
    }

    static BrokerAccess accessTo(SinkDef.Topic topic) {
        return new BrokerAccess(topic.brokers(), topic.options());
    }
}
