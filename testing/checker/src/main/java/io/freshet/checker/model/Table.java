package io.freshet.checker.model;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** The tables that the checker keeps in every source. Each has three bigint columns, and the first is the key. */
public enum Table {
    ACCOUNTS("audit_accounts", "branch", "balance"),
    /** Each transaction writes its ticket into its writer's row, which is how it is recognised in the log. */
    WRITERS("audit_writers", "ticket", "commits");

    private final String sqlName;
    private final String second;
    private final String third;

    Table(String sqlName, String second, String third) {
        this.sqlName = sqlName;
        this.second = second;
        this.third = third;
    }

    public static Optional<Table> named(String name) {
        return Arrays.stream(values())
                .filter(table -> table.sqlName.equals(name))
                .findAny();
    }

    public String in(String source) {
        return source + "." + sqlName;
    }

    public List<String> columns() {
        return List.of("id", second, third);
    }

    public String createIn(String source) {
        return "CREATE TABLE %s (id bigint PRIMARY KEY, %s bigint NOT NULL, %s bigint NOT NULL)"
                .formatted(in(source), second, third);
    }
}
