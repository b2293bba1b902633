package io.freshet.bench.data;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** Lumen's three sources, in the order in which a frontier lists them. */
public enum Source {
    CARRIERS,
    ORDERS,
    SHIPMENTS;

    public static final List<Source> ALL = List.of(values());

    private final String sqlName = name().toLowerCase(Locale.ROOT);

    public static List<String> sqlNames() {
        return Arrays.stream(values()).map(Source::sqlName).toList();
    }

    public String sqlName() {
        return sqlName;
    }
}
