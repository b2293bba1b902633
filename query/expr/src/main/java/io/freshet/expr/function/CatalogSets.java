package io.freshet.expr.function;

import io.freshet.expr.Datum;
import io.freshet.expr.value.ArrayValues;
import io.freshet.expr.value.GrantType;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.LongStream;

/** The set-returning functions that go with the catalogs. Those about things that Freshet lacks give no rows. */
public final class CatalogSets {
    private static final Map<String, List<String>> COLUMNS = Map.of(
            "aclexplode", List.of("grantor", "grantee", "privilege_type", "is_grantable"),
            "pg_options_to_table", List.of("option_name", "option_value"),
            "_pg_expandarray", List.of("x", "n"),
            "pg_partition_ancestors", List.of("relid"),
            "pg_partition_tree", List.of("relid", "parentrelid", "isleaf", "level"),
            "pg_get_sequence_data", List.of("last_value", "is_called"));

    private CatalogSets() {}

    /** See {@link SetFunctions#outputs}. */
    public static List<SetFunctions.Output> outputs(String name) {
        return COLUMNS.getOrDefault(name, List.of()).stream()
                .map(column -> new SetFunctions.Output(column, "$" + name + "." + column, false))
                .toList();
    }

    static void define(Library library) {
        library.strict("$aclexplode.grantor(aclitem[]) oid[]", a -> grants(a, each -> Datum.of(each.grantor())));
        library.strict("$aclexplode.grantee(aclitem[]) oid[]", a -> grants(a, each -> Datum.of(each.grantee())));
        library.strict(
                "$aclexplode.privilege_type(aclitem[]) text[]", a -> grants(a, each -> Datum.of(each.privilege())));
        library.strict("$aclexplode.is_grantable(aclitem[]) bool[]", a -> grants(a, _ -> Datum.FALSE));
        library.strict("$pg_options_to_table.option_name(text[]) text[]", a -> options(a, 0));
        library.strict("$pg_options_to_table.option_value(text[]) text[]", a -> options(a, 1));
        library.strict("$_pg_expandarray.x(anyarray) anyarray", a -> a.get(0));
        library.strict(
                "$_pg_expandarray.n(anyarray) int4[]",
                a -> ArrayValues.of(LongStream.rangeClosed(1, a.elements(0).size())
                        .mapToObj(Datum::of)
                        .toList()));
        for (String declaration : List.of(
                "$pg_partition_ancestors.relid $pg_partition_tree.relid $pg_partition_tree.parentrelid(any) regclass[]",
                "$pg_partition_tree.isleaf $pg_get_sequence_data.is_called(any) bool[]",
                "$pg_partition_tree.level(any) int4[]",
                "$pg_get_sequence_data.last_value(any) int8[]")) {
            library.strict(declaration, _ -> ArrayValues.of(List.of()));
        }
    }

    private static Datum grants(Arguments a, Function<GrantType.Granted, Datum> part) {
        return ArrayValues.of(a.elements(0).stream()
                .filter(item -> !item.isNull())
                .flatMap(GrantType::explode)
                .map(part)
                .toList());
    }

    private static Datum options(Arguments a, int side) {
        return ArrayValues.map(a.get(0), option -> {
            String[] sides = option.text().split("=", 2);
            return side < sides.length ? Datum.of(sides[side]) : Datum.NULL;
        });
    }
}
