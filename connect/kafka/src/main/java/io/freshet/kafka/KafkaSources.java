package io.freshet.kafka;

import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.ServerUrl;
import io.freshet.catalog.SourceDef;
import io.freshet.connect.api.Confidential;
import io.freshet.connect.api.GivenOptions;
import io.freshet.connect.api.SourceAdmin;
import io.freshet.connect.api.Stall;
import io.freshet.connect.api.UsedNames;
import io.freshet.core.Check;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.kafka.access.SourceAccess;
import io.freshet.kafka.decode.Registry;
import io.freshet.kafka.decode.TableSpec;
import io.freshet.kafka.feed.Brokers;
import io.freshet.kafka.feed.Place;
import io.freshet.plan.Declaration;
import io.freshet.plan.TableDef;
import io.freshet.plan.Upstream;
import io.freshet.runtime.config.ClusterConfig;
import java.io.IOException;
import java.util.List;
import org.apache.kafka.common.KafkaException;

/** What the statements about a source and its tables ask of the brokers. They change nothing there. */
final class KafkaSources implements SourceAdmin {
    private final ClusterConfig config;

    KafkaSources(ClusterConfig config) {
        this.config = config;
    }

    @Override
    public Outcome create(long id, String name, GivenOptions options) {
        SourceDef source = new SourceDef(id, name, SourceAccess.KIND, SourceAccess.parse(options, config));
        return new Outcome(List.of(new CatalogChange.CreateSource(checked(source))), List.of());
    }

    /** The options replace all that it had. */
    @Override
    public Move alter(SourceDef source, GivenOptions options) {
        SourceDef moved = checked(source.with(SourceAccess.parse(options, config)));
        return new Move(new Outcome(List.of(new CatalogChange.AlterSource(moved)), List.of()), _ -> List.of());
    }

    @Override
    public List<TableDef> declare(SourceDef source, TableDef table) {
        TableSpec spec = TableSpec.of(table);
        SourceAccess access = new SourceAccess(source, config);
        if (spec.needsRegistry() && !access.hasRegistry()) {
            throw new SqlException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "Avro needs a registry, and source \"" + source.name() + "\" has no option \"registry\"");
        }
        try (Brokers brokers = new Brokers(access)) {
            Brokers.Topic topic = brokers.topic(spec.topic())
                    .orElseThrow(() ->
                            new SqlException(SqlState.UNDEFINED_OBJECT, "topic " + spec.topic() + " does not exist"));
            if (topic.cleaning().compacts() && !spec.isKeyed()) {
                throw new SqlException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "topic " + spec.topic()
                                + " is compacted, so an append table could miss records: give the table a primary key");
            }
            Declaration declared = Check.notNull(table.declaration(), "the declaration")
                    .startingAt(Place.in(topic, spec.startsAtEnd()).toDatum());
            return List.of(
                    table.with(
                            Upstream.declared(table.relation(), table.columns().size(), declared)),
                    spec.errors());
        } catch (Stall stall) {
            throw refusal(source, stall);
        }
    }

    @Override
    public List<String> remove(SourceDef source) {
        return List.of();
    }

    @Override
    public UsedNames.Verdict check(UsedNames names, List<ServerUrl> servers) {
        return new UsedNames.Verdict.Same();
    }

    private SourceDef checked(SourceDef source) {
        SourceAccess access = new SourceAccess(source, config);
        try (Brokers brokers = new Brokers(access)) {
            brokers.greet();
        } catch (Stall stall) {
            throw refusal(source, stall);
        }
        if (access.hasRegistry()) {
            try (Registry registry = new Registry(access.openRegistry())) {
                registry.check();
            } catch (IOException | KafkaException e) {
                throw new SqlException(
                        SqlState.CONNECTION_FAILURE,
                        "cannot use the registry of source \"" + source.name() + "\": " + e.getMessage());
            }
        }
        return source;
    }

    private static SqlException refusal(SourceDef source, Stall stall) {
        return new SqlException(
                stall.needsOperator() ? SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE : SqlState.CONNECTION_FAILURE,
                "cannot read source \"" + source.name() + "\": " + Confidential.shown(stall.reason()));
    }
}
