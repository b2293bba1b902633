package io.freshet.flink;

import io.freshet.bench.data.Table;
import io.freshet.bench.data.Workload;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.table.api.StatementSet;
import org.apache.flink.table.api.bridge.java.StreamTableEnvironment;
import org.apache.flink.table.types.DataType;
import org.apache.flink.table.types.logical.LogicalType;

/** Lumen's tables and views as one Flink job. */
final class LumenJob {
    private final StreamTableEnvironment sql;

    /** The settings override those in {@code flink.properties}. */
    LumenJob(Map<String, String> settings) throws IOException {
        sql = Jobs.environment(settings);
        Workload.LUMEN.sourceNames().forEach(source -> sql.executeSql("CREATE DATABASE " + source));
        Workload.LUMEN.createTables().forEach(table -> sql.executeSql(tableInFlinksDialect(table)));
    }

    List<LogicalType> types(Table table) {
        return sql.from(table.qualifiedName()).getResolvedSchema().getColumnDataTypes().stream()
                .map(DataType::getLogicalType)
                .toList();
    }

    /** The names of the views that are computed: all, or those that the setting {@code lumen.views} matches. */
    List<String> views() {
        String pattern = sql.getConfig().getConfiguration().getString("lumen.views", ".*");
        return Workload.LUMEN.views().stream()
                .map(Workload.View::name)
                .filter(name -> name.matches(pattern))
                .toList();
    }

    JobClient start() {

        StatementSet inserts = sql.createStatementSet();
        for (Workload.View view : Workload.LUMEN.views()) {
            sql.executeSql("CREATE TEMPORARY VIEW " + view.name() + " AS " + queryInFlinksDialect(view.query()));
        }
        for (String view : views()) {
            org.apache.flink.table.api.Table rows = sql.from(view);
            inserts.addInsert(Jobs.sink(sql, view, rows), rows);
        }
        return inserts.execute().getJobClient().orElseThrow();
    }

    private static String tableInFlinksDialect(String statement) {
        return statement
                        .replace(" text", " STRING")
                        .replace(" timestamp", " TIMESTAMP(3)")
                        .replaceAll("PRIMARY KEY( \\(.*?\\))?", "$0 NOT ENFORCED")
                + " WITH ('connector' = 'lumen')";
    }

    /** Steers round two faults of the planner, without changing any view's meaning. */
    private static String queryInFlinksDialect(String query) {
        if (!query.contains("JOIN")) {
            return query;
        }
        return query
                // Otherwise planning fails with a type mismatch.
                .replace("sum(o.amount)", "sum(CAST(o.amount AS DECIMAL(38, 2)))")
                // Otherwise it takes a count over a shared join to only ever rise, and its top 20 go wrong.
                .replace("o.customer_id, count(*) AS late", "o.customer_id, abs(count(*)) AS late");
    }
}
