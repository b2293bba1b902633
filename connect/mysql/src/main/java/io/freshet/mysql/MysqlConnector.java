package io.freshet.mysql;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.SourceDef;
import io.freshet.connect.api.CaptureLog;
import io.freshet.connect.api.Connector;
import io.freshet.connect.api.Cursor;
import io.freshet.connect.api.SourceAdmin;
import io.freshet.connect.api.TwoReadings;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.mysql.feed.MysqlLink;
import io.freshet.mysql.feed.PrimaryLine;
import io.freshet.mysql.log.Place;
import io.freshet.mysql.server.Gtids;
import io.freshet.runtime.Env;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.source.SourceProbe;
import java.util.function.Predicate;

/** Follows MySQL by its binary log. */
public record MysqlConnector(ClusterConfig config) implements Connector {
    static final String KIND = "mysql";

    private static final int MOST_PLACE_BYTES = 64 << 10;

    @Override
    public String kind() {
        return KIND;
    }

    @Override
    public int since() {
        return 7;
    }

    @Override
    public SourceAdmin admin() {
        return new MysqlSources(config);
    }

    @Override
    public Link link(Env loop, SourceDef source, Host host) {
        return new MysqlLink(loop, source, host);
    }

    @Override
    public SourceProbe probe(Env loop, SourceDef source, CaptureLog log) {
        return new TwoReadings<>(loop, source.name(), log, new PrimaryLine(loop, source, log));
    }

    @Override
    public Predicate<Cursor> awaited(SourceDef source, Catalog catalog, String place) {
        if (place.length() > MOST_PLACE_BYTES) {
            throw new SqlException(SqlState.PROGRAM_LIMIT_EXCEEDED, "a set of GTIDs may have up to 64 KB");
        }
        try {
            Gtids wanted = Gtids.parse(place);
            return cursor -> Place.of(cursor).taken().covers(wanted);
        } catch (IllegalArgumentException e) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "a place in source \"" + source.name()
                            + "\" is a set of GTIDs, such as @@global.gtid_executed gives");
        }
    }
}
