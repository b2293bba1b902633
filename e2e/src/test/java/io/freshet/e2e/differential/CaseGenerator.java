package io.freshet.e2e.differential;

import io.freshet.sql.rel.Lists;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Draws a whole case from a seed. */
final class CaseGenerator {
    private static final int KEYS = 7;

    private final Dice dice;
    private final List<Relation> tables = new ArrayList<>();
    private final Set<String> required = new HashSet<>();

    private CaseGenerator(long seed) {
        this.dice = new Dice(seed);
    }

    static Case generate(long seed) {
        return new CaseGenerator(seed).draw(seed + 1);
    }

    /** A case with this one view, over two tables that have these columns. */
    static Case around(Case.View view, List<Type> columns, long seed) {
        CaseGenerator generator = new CaseGenerator(seed);
        List<String> tables = List.of(generator.table(columns, false), generator.table(columns, false));
        return new Case(tables, List.of(view), generator.transactions(), generator.dice.between(1, 3), seed);
    }

    private Case draw(long tuning) {
        List<String> definitions = dice.several(1, 3, this::anyTable);
        List<List<String>> transactions = transactions();
        return new Case(definitions, views(), transactions, dice.between(1, 3), tuning);
    }

    private List<List<String>> transactions() {
        List<List<String>> transactions = new ArrayList<>();
        transactions.add(tables.stream()
                .filter(_ -> dice.percent(85))
                .map(table -> insert(table, 8))
                .toList());
        transactions.addAll(dice.several(6, 10, () -> dice.several(1, dice.percent(30) ? 5 : 1, this::change)));
        return transactions;
    }

    /** Each table has integers id and a. The first table's key is id alone. */
    private String anyTable() {
        List<Type> types = Lists.concat(List.of(Type.INTEGER, Type.INTEGER), dice.several(2, 4, () -> Type.any(dice)));
        return table(types, !tables.isEmpty() && dice.percent(25));
    }

    private String table(List<Type> types, boolean composite) {
        List<String> columns = List.of("id", "a", "b", "c", "d", "e", "f").subList(0, types.size());
        String name = "s.t" + tables.size();

        StringJoiner definition = new StringJoiner(", ", "CREATE TABLE " + name + " (", ")");
        for (int i = 0; i < types.size(); i++) {
            boolean notNull = dice.percent(25) || (composite && i == 1);
            if (notNull) {
                required.add(name + columns.get(i));
            }
            definition.add(columns.get(i) + " " + dice.pick(types.get(i).declarations) + (notNull ? " NOT NULL" : ""));
        }
        definition.add(composite ? "PRIMARY KEY (id, a)" : "PRIMARY KEY (id)");
        tables.add(new Relation(Fragment.of(name), columns, types, 1));
        return definition.toString();
    }

    private List<Case.View> views() {
        List<Relation> relations = new ArrayList<>(tables);
        List<Case.View> views = new ArrayList<>();
        List<Integer> variants =
                IntStream.range(0, dice.between(1, Fragment.VARIANTS)).boxed().toList();
        for (int count = dice.between(1, 4); views.size() < count; ) {
            String name = "v" + views.size();
            List<Type> types = dice.several(1, 4, () -> Type.any(dice));
            QueryGenerator queries = new QueryGenerator(dice, dice.between(2, 5));
            Scope scope = new Scope(List.of(), List.of(), List.copyOf(relations));
            if (dice.percent(10)) {
                views.add(new Case.View(
                        name, queries.failing(types, scope), Lists.append(types, Type.INTEGER), variants));
                continue;
            }
            views.add(new Case.View(name, queries.query(types, scope), types, variants));
            int[] variant = {0};
            Fragment reference =
                    dice.percent(70) ? Fragment.varying(() -> name + "_" + variant[0]++) : Fragment.of(name + "_0");
            relations.add(Relation.result(reference, types, Math.max(1, queries.weight())));
        }
        return views;
    }

    private String change() {
        Relation table = dice.pick(tables);
        String name = table.name().render(0);
        String where = dice.percent(70)
                ? " WHERE id = " + dice.below(KEYS)
                : " WHERE a " + dice.oneOf("=", "<", "<>") + " " + dice.below(4);
        int column = dice.between(1, table.columns().size() - 1);
        return switch (dice.below(20)) {
            case 0 -> "DELETE FROM " + name;
            case 1, 2, 3, 4 -> "DELETE FROM " + name + where;
            case 5 -> "UPDATE " + name + " SET id = " + dice.below(KEYS) + where;
            case 6, 7, 8, 9, 10, 11, 12 ->
                "UPDATE " + name + " SET " + table.columns().get(column) + " = " + value(table, column) + where;
            default -> insert(table, 4);
        };
    }

    private String insert(Relation table, int most) {
        List<String> rows = dice.several(
                most / 3,
                most,
                () -> IntStream.range(1, table.types().size())
                        .mapToObj(column -> ", " + value(table, column))
                        .collect(Collectors.joining("", "(" + dice.below(KEYS), ")")));
        return "INSERT INTO " + table.name().render(0) + " VALUES " + String.join(", ", rows)
                + " ON CONFLICT DO NOTHING";
    }

    private String value(Relation table, int column) {
        boolean nullable =
                !required.contains(table.name().render(0) + table.columns().get(column));
        return nullable && dice.percent(22) ? "NULL" : table.types().get(column).literal(dice);
    }
}
