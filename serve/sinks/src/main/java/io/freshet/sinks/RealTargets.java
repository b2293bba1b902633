package io.freshet.sinks;

import io.freshet.catalog.SinkDef;
import io.freshet.connect.api.SealedPasswords;
import io.freshet.runtime.Env;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.sinks.kafka.KafkaOptions;
import io.freshet.sinks.kafka.KafkaTarget;
import io.freshet.sinks.kafka.TopicRelease;
import io.freshet.sinks.postgres.PostgresTarget;
import io.freshet.sinks.postgres.TableRelease;
import io.freshet.sinks.run.Holder;
import io.freshet.sinks.run.SinkColumns;
import io.freshet.sinks.run.Target;
import io.freshet.sinks.run.TargetException;
import io.freshet.sinks.run.Targets;
import io.freshet.sql.ast.SinkStatement;
import java.time.Duration;
import java.util.Map;

/** PostgreSQL and Kafka. */
public record RealTargets(Env env) implements Targets {
    @Override
    public SinkDef.Destination parse(SinkStatement.Into kind, Map<String, String> options) {
        return switch (kind) {
            case POSTGRES ->
                PostgresTarget.parse(options.getOrDefault("url", ""), options.getOrDefault("table", ""), env.config());
            case KAFKA -> KafkaOptions.parse(options, env.config());
        };
    }

    @Override
    public Target open(SinkDef.Destination destination, SinkColumns columns, Duration patience) {
        return switch (destination) {
            case SinkDef.Table table -> new PostgresTarget(table, columns, env.config(), patience);
            case SinkDef.Topic topic -> new KafkaTarget(topic, columns, env.config(), env.disk(), patience);
        };
    }

    @Override
    public void release(SinkDef.Destination destination, Holder released, Duration patience) throws TargetException {
        switch (destination) {
            case SinkDef.Table table -> TableRelease.run(table, released, env.config(), patience);
            case SinkDef.Topic topic -> TopicRelease.run(topic, released, env.config(), patience);
        }
    }

    @Override
    public void leave(SinkDef.Destination destination, Holder dropped, Duration patience) throws TargetException {
        if (destination instanceof SinkDef.Table table) {
            TableRelease.leave(table, dropped, env.config(), patience);
        }
    }

    @Override
    public boolean hasUnfencedWriter(SinkDef.Destination destination, Duration patience) throws TargetException {
        return destination instanceof SinkDef.Table table && TableRelease.missesAWriter(table, env.config(), patience);
    }

    /** A sink of a backup, for the cluster that is restored from it. It is stopped, or two histories would write one target. */
    public static SinkDef restored(SinkDef sink, ClusterConfig from, ClusterConfig to) {
        return sink.with(
                switch (sink.destination()) {
                    case SinkDef.Table table ->
                        new SinkDef.Table(
                                SealedPasswords.reseal(table.server(), from, to), table.schema(), table.name());
                    case SinkDef.Topic topic ->
                        new SinkDef.Topic(
                                topic.brokers(),
                                topic.name(),
                                topic.options(),
                                SealedPasswords.reseal(topic.sealedPassword(), from, to));
                },
                SinkDef.STOPPED);
    }
}
