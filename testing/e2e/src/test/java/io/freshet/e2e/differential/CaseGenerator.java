package io.freshet.e2e.differential;

import io.freshet.sql.rel.Lists;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Draws a whole case from a seed. */
final class CaseGenerator {
    private static final int KEYS = 7;

    private final Dice dice;
    private final Aim aim;
    private final List<Relation> tables = new ArrayList<>();
    private final Map<String, String> primaryKeys = new HashMap<>();
    private final Set<String> required = new HashSet<>();

    private CaseGenerator(long seed) {
        this.dice = new Dice(seed);
        this.aim = Aim.draw(dice);
    }

    static Case generate(long seed) {
        return new CaseGenerator(seed).draw(seed + 1);
    }

    /** A case with this one view, over two tables that have these columns. */
    static Case around(Case.View view, List<Type> columns, long seed) {
        CaseGenerator generator = new CaseGenerator(seed);
        List<String> tables = List.of(generator.table(columns, false), generator.table(columns, false));
        return new Case(
                generator.aim, tables, List.of(view), generator.transactions(), generator.dice.between(1, 3), seed);
    }

    private Case draw(long tuning) {
        Type shared = aim.sharedType(dice);
        List<String> definitions = aim == Aim.NONE
                ? dice.several(1, 3, () -> anyTable(Type.any(dice)))
                : dice.several(2, 2, () -> anyTable(shared));
        List<List<String>> transactions = transactions();
        List<Case.View> views = aim == Aim.NONE ? views(3) : Lists.append(views(1), aim.view(shared, dice));
        return new Case(aim, definitions, views, transactions, dice.between(1, 3), tuning);
    }

    private List<List<String>> transactions() {
        List<List<String>> transactions = new ArrayList<>();
        transactions.add(tables.stream()
                .filter(_ -> dice.percent(85))
                .map(table -> insert(table, 8, () -> dice.below(KEYS)))
                .toList());
        transactions.addAll(dice.several(6, 10, this::transaction));
        return transactions;
    }

    private List<String> transaction() {
        Relation table = dice.pick(tables);
        if (aim == Aim.MANY_CHANGES_TO_ONE_ROW && dice.percent(40)) {
            int key = dice.below(KEYS);
            return dice.several(4, 9, () -> change(table, () -> key));
        }
        return dice.several(1, dice.percent(30) ? 4 : 1, () -> change(dice.pick(tables), () -> dice.below(KEYS)));
    }

    /** Each table has integers id and a. The first table's key is id alone. */
    private String anyTable(Type third) {
        List<Type> types =
                Lists.concat(List.of(Type.INTEGER, Type.INTEGER, third), dice.several(1, 3, () -> Type.any(dice)));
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
        primaryKeys.put(name, composite ? "(id, a)" : "(id)");
        definition.add("PRIMARY KEY " + primaryKeys.get(name));
        tables.add(new Relation(Fragment.of(name), columns, types, 1));
        return definition.toString();
    }

    private List<Case.View> views(int most) {
        List<Relation> relations = new ArrayList<>(tables);
        List<Case.View> views = new ArrayList<>();
        List<Integer> variants =
                IntStream.range(0, dice.between(1, Fragment.VARIANTS)).boxed().toList();
        for (int count = dice.between(1, most); views.size() < count; ) {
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

    private String change(Relation table, IntSupplier keys) {
        String name = table.name().render(0);
        String where = dice.percent(70)
                ? " WHERE id = " + keys.getAsInt()
                : " WHERE a " + dice.oneOf("=", "<", "<>") + " " + dice.below(4);
        int column = dice.between(1, table.columns().size() - 1);
        String set = " SET " + table.columns().get(column) + " = ";
        String returning = dice.percent(25) ? " RETURNING *" : "";
        int emptying = aim == Aim.EMPTY_INPUTS ? 30 : 4;
        int deleting = aim == Aim.OUTER_JOIN_RETRACTION || aim == Aim.SEMI_JOIN_DUPLICATES ? 35 : 20;
        if (dice.percent(emptying)) {
            return dice.oneOf("DELETE FROM ", "DELETE FROM ", "TRUNCATE ") + name;
        } else if (dice.percent(deleting)) {
            return "DELETE FROM " + name + where + returning;
        }
        return switch (dice.below(16)) {
            case 0 -> "UPDATE " + name + " SET id = " + dice.below(KEYS) + where;
            case 1, 2, 3, 4, 5, 6, 7 -> "UPDATE " + name + set + value(table, column) + where + returning;
            case 8, 9 ->
                "INSERT INTO " + name + " VALUES " + row(table, keys) + " ON CONFLICT " + primaryKeys.get(name)
                        + " DO UPDATE" + set + "excluded." + table.columns().get(column) + returning;
            case 10 ->
                "INSERT INTO " + name + " SELECT 6 - id, "
                        + String.join(
                                ", ", table.columns().subList(1, table.columns().size())) + " FROM " + name + where
                        + " ON CONFLICT DO NOTHING" + returning;
            default -> insert(table, 4, keys);
        };
    }

    private String insert(Relation table, int most, IntSupplier keys) {
        List<String> rows = dice.several(most / 3, most, () -> row(table, keys));
        return "INSERT INTO " + table.name().render(0) + " VALUES " + String.join(", ", rows)
                + " ON CONFLICT DO NOTHING";
    }

    private String row(Relation table, IntSupplier keys) {
        return IntStream.range(1, table.types().size())
                .mapToObj(column -> ", " + value(table, column))
                .collect(Collectors.joining("", "(" + keys.getAsInt(), ")"));
    }

    private String value(Relation table, int column) {
        boolean nullable =
                !required.contains(table.name().render(0) + table.columns().get(column));
        return nullable && dice.percent(aim == Aim.LAST_NON_NULL_VALUE ? 55 : 22)
                ? "NULL"
                : table.types().get(column).literal(dice);
    }
}
