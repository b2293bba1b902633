package io.freshet.sql.print;

import io.freshet.catalog.ServerUrl;
import io.freshet.expr.ExprText;
import io.freshet.expr.Serial;
import io.freshet.expr.SqlType;
import io.freshet.expr.function.Identifiers;
import io.freshet.plan.ColumnDef;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The parts of statements that an {@link Export} writes, as SQL. */
final class Clauses {
    private Clauses() {}

    static String column(ColumnDef column) {
        SqlType type = column.type();
        if (Serial.isDefault(column.defaultValue())) {
            return Identifiers.quote(column.name()) + " "
                    + type.kind().catalogName().replace("int", "serial");
        }
        return Identifiers.quote(column.name()) + " " + type.toSql()
                + (type.scalar().collated() == null
                        ? ""
                        : " COLLATE " + Identifiers.quote(type.collation().name()))
                + (column.notNull() ? " NOT NULL" : "")
                + (column.defaultValue() == null ? "" : " DEFAULT (" + ExprText.exact(column.defaultValue()) + ")");
    }

    static String url(String scheme, ServerUrl server) {
        List<String> parameters = new TreeMap<>(server.parameters())
                .entrySet().stream()
                        .filter(each -> !ServerUrl.isSealed(each.getKey()))
                        .map(each -> each.getKey() + "=" + encode(each.getValue()))
                        .toList();
        return scheme + "://" + encode(server.user()) + "@" + server + "/" + encode(server.database())
                + (parameters.isEmpty() ? "" : "?" + String.join("&", parameters));
    }

    static String with(Map<String, String> options) {
        return options.isEmpty() ? "" : " WITH " + options(options);
    }

    static String options(Map<String, String> options) {
        return list(new TreeMap<>(options)
                .entrySet().stream()
                        .map(each -> each.getKey() + " = " + Identifiers.literal(each.getValue()))
                        .toList());
    }

    static String list(List<String> items) {
        return "(" + String.join(", ", items) + ")";
    }

    private static String encode(String part) {
        return URLEncoder.encode(part, StandardCharsets.UTF_8).replace("+", "%20");
    }
}
