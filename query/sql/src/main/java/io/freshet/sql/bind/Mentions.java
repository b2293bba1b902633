package io.freshet.sql.bind;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogObject;
import io.freshet.catalog.InlinedDef;
import io.freshet.catalog.Reference;
import io.freshet.catalog.ViewDef;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.plan.TableDef;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Finds the stored queries whose texts name something. The catalog guards only what their plans need, but a text that names what is gone
 * may come to mean something else, and can't be stated again. So these depend on it too, as they do in PostgreSQL.
 */
final class Mentions {
    private final Context context;
    private final Catalog catalog;

    Mentions(Context context) {
        this.context = context;
        this.catalog = context.catalog();
    }

    /** One of these tables or materialized views that a view's text names, though its plan may not scan it. */
    Optional<Long> relationIn(ViewDef view, Predicate<Long> wanted) {
        Stream<Long> known = view.references() == null
                ? Stream.empty()
                : view.meanings().stream().map(Reference::relation);
        // Working out a plan's meanings is dear, so it is left for the few views that use such a name.
        Stream<Long> byName = view.words().mentions().stream()
                .filter(mention -> mention.use().isOfRelation() && mention.inlined() == null)
                .flatMap(mention -> catalog.relationNamed(mention.meant()).filter(wanted).stream()
                        .filter(_ -> view.meanings().stream().noneMatch(input -> input.isCalled(mention.meant()))));
        return view.failure() != null
                ? Optional.empty()
                : Stream.concat(known.filter(wanted), byName).findFirst();
    }

    /** The views and functions that name a column. A body that is a string holds on to nothing, as in PostgreSQL. */
    List<Long> of(TableDef table, String column) {
        long relation = catalog.relationOf(table);
        return Stream.concat(
                        catalog.views().stream()
                                .filter(view -> (view.plan().reads(table.id())
                                                || relationIn(view, id -> id == relation)
                                                        .isPresent())
                                        && new StoredQuery(view, catalog).names(table, column))
                                .map(ViewDef::relation),
                        catalog.inlined().stream()
                                .filter(each -> !(each instanceof InlinedDef.Function function && function.quoted())
                                        && each.query().inputs().anyMatch(id -> id == relation)
                                        && new StoredQuery(each, catalog, context.environment.system())
                                                .names(table, column))
                                .map(InlinedDef::id))
                .toList();
    }

    /** Fails with 2BP01 if a view that stays names a relation that is dropped. */
    void requireNoneOf(Cascade cascade) {
        for (ViewDef view : catalog.views()) {
            Optional<Long> input = relationIn(view, cascade::drops);
            if (input.isPresent() && !cascade.drops(view.relation())) {
                throw dependedOn(catalog.object(input.get()).orElseThrow().toString(), view.relation());
            }
        }
    }

    SqlException dependedOn(String what, long dependent) {
        CatalogObject object = catalog.object(dependent).orElseThrow();
        return new SqlException(
                SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                "cannot drop " + what + " because " + object + " depends on it");
    }
}
