package io.freshet.kafka;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.SourceDef;
import io.freshet.connect.api.CaptureLog;
import io.freshet.connect.api.Connector;
import io.freshet.connect.api.Cursor;
import io.freshet.connect.api.OneReading;
import io.freshet.connect.api.SourceAdmin;
import io.freshet.connect.api.Stall;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.kafka.access.SourceAccess;
import io.freshet.kafka.feed.Brokers;
import io.freshet.kafka.feed.KafkaLink;
import io.freshet.kafka.feed.Places;
import io.freshet.plan.TableDef;
import io.freshet.runtime.Env;
import io.freshet.source.SourceProbe;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Follows topics of Kafka, as the tables that users declare over them. */
public final class KafkaConnector implements Connector {
    private static final Pattern RECORD = Pattern.compile("\\s*([\\w.-]+):(\\d{1,9}):(\\d{1,18})\\s*");

    private final Env node;

    /** It takes the node's own loop, whose configuration has the cluster's secret. */
    public KafkaConnector(Env node) {
        this.node = node;
    }

    @Override
    public String kind() {
        return SourceAccess.KIND;
    }

    @Override
    public int since() {
        return 7;
    }

    @Override
    public SourceAdmin admin() {
        return new KafkaSources(node.config());
    }

    @Override
    public Connector.Link link(Env loop, SourceDef source, Connector.Host host) {
        return new KafkaLink(loop, source, new SourceAccess(source, node.config()), host);
    }

    @Override
    public void rehearse(SourceDef source) {
        try (Brokers brokers = new Brokers(new SourceAccess(source, node.config()))) {
            brokers.greet();
        } catch (Stall _) {
            // Whoever comes to need the brokers will say so.
        }
    }

    @Override
    public SourceProbe probe(Env loop, SourceDef source, CaptureLog log) {
        return new OneReading(log);
    }

    @Override
    public boolean reusesPlaces() {
        return true;
    }

    /** The place is {@code topic:partition:offset}, or several with commas between them. */
    @Override
    public Predicate<Cursor> awaited(SourceDef source, Catalog catalog, String place) {
        List<Predicate<Places>> tests = new ArrayList<>();
        for (String each : place.split(",", -1)) {
            Matcher record = RECORD.matcher(each);
            if (!record.matches()) {
                throw new SqlException(
                        SqlState.INVALID_PARAMETER_VALUE,
                        "a record is named as topic:partition:offset, such as pings:0:42");
            }
            String topic = record.group(1);
            int partition = Integer.parseInt(record.group(2));
            long offset = Long.parseLong(record.group(3));
            List<TableDef> tables = catalog.tablesOf(source.name()).stream()
                    .filter(table -> table.declaration() != null
                            && topic.equals(table.declaration().options().get("topic")))
                    .toList();
            if (tables.isEmpty()) {
                throw new SqlException(
                        SqlState.UNDEFINED_OBJECT, "no table of source \"" + source.name() + "\" reads topic " + topic);
            }
            tables.forEach(table -> tests.add(places -> places.hasPassed(table.relation(), partition, offset)));
        }
        return cursor -> {
            Places places = Places.of(cursor);
            return tests.stream().allMatch(test -> test.test(places));
        };
    }
}
