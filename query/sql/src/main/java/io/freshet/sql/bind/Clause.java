package io.freshet.sql.bind;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;

/** The part of a statement that is being bound, which decides whether aggregates and window functions may appear. */
enum Clause {
    FROM("FROM"),
    JOIN("JOIN conditions"),
    WHERE("WHERE"),
    GROUP_BY("GROUP BY"),
    HAVING("HAVING"),
    /** The select list, ORDER BY and DISTINCT ON. */
    OUTPUT("the select list"),
    WINDOW("window definitions"),
    LIMIT("LIMIT"),
    VALUES("VALUES"),
    UPDATE("UPDATE"),
    RETURNING("RETURNING"),
    DEFAULT("DEFAULT expressions"),
    /** Around a function's body. Its names count only where no column or table has them. */
    PARAMETERS("parameters");

    private final String description;

    Clause(String description) {
        this.description = description;
    }

    boolean seesGroups() {
        return this == OUTPUT || this == HAVING || this == WINDOW;
    }

    void checkAggregate() {
        if (!seesGroups()) {
            throw new SqlException(SqlState.GROUPING_ERROR, "aggregate functions are not allowed in " + description);
        }
    }

    void checkSetFunction() {
        if (this != OUTPUT && this != GROUP_BY) {
            throw SqlException.unsupported("a set-returning function in " + description);
        }
    }

    void checkWindowFunction() {
        if (this != OUTPUT) {
            throw new SqlException(SqlState.WINDOWING_ERROR, "window functions are not allowed in " + description);
        }
    }
}
