package io.freshet.e2e.differential;

import io.freshet.sql.rel.Lists;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.StringJoiner;

/**
 * Tables, one group of views over them, and a history of transactions. The first transaction is the views' first fill.
 *
 * @param tuning seeds the row counts told to the planner, where passes end, and how time passes
 */
record Case(Aim aim, List<String> tables, List<View> views, List<List<String>> transactions, int ranges, long tuning) {
    /** Some variants of one query. Views that read it name the variant of their own number. */
    record View(String name, Fragment query, List<Type> types, List<Integer> variants) {
        String name(int variant) {
            return name + "_" + variant;
        }

        String definition(int variant) {
            return "CREATE MATERIALIZED VIEW " + name(variant) + " AS " + query.render(variant);
        }
    }

    /** The types of every variant of every view, by name. */
    SequencedMap<String, List<Type>> types() {
        SequencedMap<String, List<Type>> types = new LinkedHashMap<>();
        views.forEach(view -> view.variants.forEach(variant -> types.put(view.name(variant), view.types)));
        return types;
    }

    Case withViews(List<View> changed) {
        return new Case(aim, tables, changed, transactions, ranges, tuning);
    }

    Case withTransactions(List<List<String>> changed) {
        return new Case(aim, tables, views, changed, ranges, tuning);
    }

    /** The case as a script. */
    @Override
    public String toString() {
        StringJoiner script = new StringJoiner(";\n", "-- key ranges: " + ranges + "\n", ";\n");
        tables.forEach(script::add);
        for (View view : views) {
            view.variants.forEach(v -> script.add(view.definition(v)));
        }
        transactions.forEach(
                statements -> script.add("BEGIN; " + String.join("; ", Lists.append(statements, "COMMIT"))));
        return script.toString();
    }
}
