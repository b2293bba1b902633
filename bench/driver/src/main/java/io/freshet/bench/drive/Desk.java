package io.freshet.bench.drive;

import io.freshet.bench.data.Workload;
import io.freshet.bench.verify.Filter;
import java.nio.charset.StandardCharsets;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;

/** What one dispatcher looks at: a view, or its rows with one value, such as one depot's. */
public record Desk(String view, @Nullable Filter filter) {
    /** Desks for one view, with values drawn from those that it holds. A view that holds none is watched whole. */
    static List<Desk> draw(Statement sql, Workload workload, String view, int count, SplittableRandom random)
            throws SQLException {
        Optional<String> column = filterColumn(sql, view, workload.filterColumns(view));
        List<String> values = column.isEmpty() ? List.of() : values(sql, view, column.get());
        List<Desk> desks = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            desks.add(new Desk(
                    view,
                    values.isEmpty()
                            ? null
                            : new Filter(column.orElseThrow(), values.get(random.nextInt(values.size())))));
        }
        return desks;
    }

    boolean mustStayEmpty() {
        return Workload.isAlwaysEmpty(view);
    }

    private static Optional<String> filterColumn(Statement sql, String view, List<String> choices) throws SQLException {
        Set<String> columns = new HashSet<>();
        try (ResultSet none = sql.executeQuery("SELECT * FROM " + view + " LIMIT 0")) {
            ResultSetMetaData description = none.getMetaData();
            for (int i = 1; i <= description.getColumnCount(); i++) {
                columns.add(description.getColumnLabel(i));
            }
        }
        return choices.stream().filter(columns::contains).findFirst();
    }

    private static List<String> values(Statement sql, String view, String column) throws SQLException {
        Set<String> values = new TreeSet<>();
        // Unlike a result set, COPY doesn't gather all the rows in memory first.
        CopyOut lines = sql.getConnection()
                .unwrap(PGConnection.class)
                .getCopyAPI()
                .copyOut("COPY (SELECT " + column + " FROM " + view + ") TO STDOUT");
        for (byte[] line = lines.readFromCopy(); line != null; line = lines.readFromCopy()) {
            values.add(new String(line, 0, line.length - 1, StandardCharsets.UTF_8));
        }
        return List.copyOf(values);
    }
}
