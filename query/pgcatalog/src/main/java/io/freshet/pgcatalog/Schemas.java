package io.freshet.pgcatalog;

import io.freshet.sql.rel.Lists;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The schemas that are built in, and the rule by which a name without one is found. */
final class Schemas {
    static final String SYSTEM = "pg_catalog";
    static final String STANDARD = "information_schema";

    static final Map<String, Long> BUILT_IN = Facts.of("pg_namespace").stream()
            .collect(Collectors.toMap(
                    fact -> fact.text("nspname"), Facts.Fact::oid, (first, _) -> first, LinkedHashMap::new));

    private Schemas() {}

    /** All that are searched, in order. */
    static List<String> searched(List<String> path) {
        return path.contains(SYSTEM) ? path : Lists.concat(List.of(SYSTEM), path);
    }
}
