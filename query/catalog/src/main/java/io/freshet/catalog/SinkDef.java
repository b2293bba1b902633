package io.freshet.catalog;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.core.codec.Tag;
import io.freshet.expr.function.Identifiers;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Something outside that is kept equal to a materialized view.
 *
 * @param relation the view's {@link ViewDef#relation}, so the sink follows it through renamings and replacements
 * @param key the names of the columns that tell its rows apart
 * @param epoch 0 while it is stopped. Of the sinks that were ever started on one target, that with the highest may write it.
 */
public record SinkDef(long id, String name, long relation, List<String> key, Destination destination, long epoch) {
    public static final long STOPPED = 0;

    /** Where a sink writes. Its text names that place, and no login. */
    public sealed interface Destination {}

    /**
     * A table of PostgreSQL.
     *
     * @param schema null for wherever the role's search path finds or makes the table
     */
    @Tag(1)
    public record Table(ServerUrl server, @Nullable String schema, String name) implements Destination {
        /** As SQL. */
        public String quoted() {
            return (schema == null ? "" : Identifiers.quote(schema) + ".") + Identifiers.quote(name);
        }

        @Override
        public String toString() {
            return "table " + quoted() + " at " + server + "/" + server.database();
        }
    }

    /**
     * A topic of Kafka.
     *
     * @param options those of the statement that say how to log in, but for the password
     * @param sealedPassword encrypted with the cluster's secret
     */
    @Tag(2)
    public record Topic(String brokers, String name, Map<String, String> options, String sealedPassword)
            implements Destination {
        @Override
        public String toString() {
            return "topic " + name + " at " + brokers;
        }
    }

    public SinkDef {
        key = List.copyOf(key);
    }

    public boolean isStopped() {
        return epoch == STOPPED;
    }

    /** Whether the catalog has the sink just so, in this epoch. */
    public boolean isIn(Catalog catalog) {
        return catalog.sink(id).filter(this::equals).isPresent();
    }

    public boolean sharesTargetWith(SinkDef other) {
        return destination.toString().equals(other.destination.toString());
    }

    /** Whether a claim or a release of one fences the other. Each role of PostgreSQL may have its own table of progress. */
    public boolean sharesProgressWith(SinkDef other) {
        return sharesTargetWith(other)
                && !(destination instanceof Table own
                        && other.destination instanceof Table others
                        && !own.server.user().equals(others.server.user()));
    }

    /** The refusal of another sink on its target. */
    public SqlException hasTheTarget() {
        return new SqlException(SqlState.DUPLICATE_OBJECT, "sink \"" + name + "\" already writes " + destination);
    }

    public SinkDef with(Destination other, long otherEpoch) {
        return new SinkDef(id, name, relation, key, other, otherEpoch);
    }
}
