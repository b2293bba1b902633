package io.freshet.connect.api;

import io.freshet.catalog.SourceDef;
import io.freshet.core.Check;
import io.freshet.core.ClusterVersion;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import java.util.Map;
import java.util.TreeMap;

/** The kinds of source that a build can follow. */
public final class Connectors {
    private final Map<String, Connector> byKind = new TreeMap<>();

    private final SourceNodes builtIn;

    public Connectors(Connector... all) {
        this(SourceNodes.NONE, all);
    }

    public Connectors(SourceNodes builtIn, Connector... all) {
        this.builtIn = builtIn;
        for (Connector each : all) {
            Check.that(byKind.put(each.kind(), each) == null, "two connectors are of the kind %s", each.kind());
        }
    }

    public SourceNodes builtIn() {
        return builtIn;
    }

    /** A catalog has no source that some node can't follow. */
    public Connector of(SourceDef source) {
        return Check.notNull(byKind.get(source.kind()), "the source's connector");
    }

    /** Refuses with 0A000 if there is none of this kind, or some node may lack it. */
    public Connector forNewSource(String kind) {
        Connector connector = byKind.get(kind);
        if (connector == null) {
            throw new SqlException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "unknown kind of source \"" + kind + "\": the kinds are " + String.join(", ", byKind.keySet()));
        }
        if (ClusterVersion.spoken() < connector.since()) {
            throw new SqlException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "a source of the kind \"" + kind + "\" needs cluster version " + connector.since()
                            + ": finish the upgrade first");
        }
        return connector;
    }
}
