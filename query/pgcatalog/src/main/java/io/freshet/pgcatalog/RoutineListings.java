package io.freshet.pgcatalog;

import io.freshet.catalog.InlinedDef;
import io.freshet.core.Check;
import io.freshet.plan.ColumnDef;
import io.freshet.sql.print.QueryText;
import io.freshet.sql.rel.Lists;
import java.util.List;
import java.util.stream.Stream;

/** What {@code pg_catalog} shows of functions. */
final class RoutineListings {
    private static final int INTERNAL = 12;
    private static final int SQL = 14;

    private RoutineListings() {}

    static void define() {
        Listings.defineBuiltIn(
                "pg_language",
                sheet -> Facts.of("pg_language")
                        .forEach(each -> sheet.row().set(each).set("lanowner", Oids.FIRST_USER)));
        Listings.defineBuiltIn(
                "pg_proc",
                sheet -> Routine.builtIns()
                        .forEach(routine -> routine(routine, sheet)
                                .set("pronamespace", Oids.SYSTEM_SCHEMA)
                                .set("proowner", Oids.FIRST_USER)
                                .set("prolang", INTERNAL)
                                .set("procost", 1.0)
                                .set("prosrc", routine.name().name())));
        Listings.defineBuiltIn(
                "pg_aggregate",
                sheet -> Routine.builtIns().stream()
                        .filter(routine -> routine.row().text("prokind").equals("a"))
                        .forEach(routine -> sheet.row()
                                .set("aggfnoid", Routine.builtInName(routine.oid()))
                                .set("aggkind", 'n')
                                .setEach('r', "aggfinalmodify", "aggmfinalmodify")));
        Listings.define(
                "pg_proc",
                (image, sheet) -> Routine.made(image).values().forEach(routine -> made(image, routine, sheet)));
    }

    private static Sheet routine(Routine routine, Sheet sheet) {
        return sheet.row()
                .set(routine.row())
                .set("pronargs", routine.parameterTypes().size())
                .set("prorows", routine.row().is("proretset") ? 1000.0 : 0.0);
    }

    private static void made(Image image, Routine routine, Sheet sheet) {
        InlinedDef.Function function = Check.notNull(routine.made(), "the function");
        List<ColumnDef> all = Lists.concat(function.parameters(), routine.tableColumns());
        List<String> defaults = function.parameters().stream()
                .flatMap(each -> Stream.ofNullable(Definitions.text(each.defaultValue())))
                .toList();
        routine(routine, sheet)
                .set("pronamespace", image.schemaOid(function.name().schema()))
                .set("proowner", image.ownerOid(function.id()))
                .set("prolang", SQL)
                .set("procost", 100.0)
                .set("pronargdefaults", defaults.size())
                .set("proargdefaults", defaults.isEmpty() ? null : String.join(", ", defaults))
                .set(
                        "proargnames",
                        all.stream().allMatch(each -> each.name().isEmpty()) ? null : Lists.map(all, ColumnDef::name))
                .set(function.quoted() ? "prosrc" : "prosqlbody", QueryText.of(function, image.catalog, image.system));
        if (!routine.tableColumns().isEmpty()) {
            sheet.set("proallargtypes", Lists.map(all, each -> each.type().oid()))
                    .set(
                            "proargmodes",
                            Lists.concat(
                                    Lists.map(function.parameters(), _ -> 'i'),
                                    Lists.map(routine.tableColumns(), _ -> 't')));
        }
    }
}
