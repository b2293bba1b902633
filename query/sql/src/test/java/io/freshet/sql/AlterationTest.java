package io.freshet.sql;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogChange;
import io.freshet.sql.bound.Bound;
import io.freshet.sql.bound.Environment;
import io.freshet.sql.bound.SystemObjects;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An ALTER TABLE that was bound before another one committed. */
class AlterationTest {
    private Catalog catalog = Catalog.empty(List.of("s"));

    @ParameterizedTest
    @ValueSource(strings = {"ADD COLUMN x int", "ADD COLUMN y int", "ADD COLUMN x text; DROP COLUMN x"})
    void conflictsWithAnyChangeMeanwhile(String others) {
        catalog = catalog.apply(bind("CREATE TABLE s.t (id int PRIMARY KEY)"));
        List<CatalogChange> late = bind("ALTER TABLE s.t ADD COLUMN y int");
        for (String other : others.split("; ", -1)) {
            catalog = catalog.apply(bind("ALTER TABLE s.t " + other));
        }

        assertThatThrownBy(() -> catalog.apply(late)).hasMessageContaining("table s.t changed meanwhile");
    }

    private List<CatalogChange> bind(String sql) {
        Environment environment = new Environment(catalog, SystemObjects.NONE, () -> 1);
        return ((Bound.Define) Sql.bind(Sql.parse(sql).getFirst(), environment, List.of())
                        .statement())
                .guarded();
    }
}
