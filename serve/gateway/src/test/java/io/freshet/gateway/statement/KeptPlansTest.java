package io.freshet.gateway.statement;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.catalog.Catalog;
import io.freshet.gateway.cluster.Meters;
import io.freshet.gateway.query.Stored;
import io.freshet.sql.Sql;
import io.freshet.sql.ast.Parsed;
import io.freshet.sql.bound.Environment;
import io.freshet.sql.bound.SystemObjects;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class KeptPlansTest {
    private final Statements owner =
            new Statements(1, SystemObjects.NONE, Meters.in(new SimpleMeterRegistry()), new SplittableRandom(1));
    private final KeptPlans plans = new KeptPlans();

    @Test
    void onlyPlansOfTheLatestCatalogsAreKept() {
        List<CachedStatement> statements = Stream.generate(() -> planned(Catalog.empty(List.of())))
                .limit(10)
                .toList();

        assertThat(statements.subList(0, 6)).allMatch(statement -> statement.planned(List.of()) == null);
        assertThat(statements.subList(6, 10)).allMatch(statement -> statement.planned(List.of()) != null);
    }

    private CachedStatement planned(Catalog catalog) {
        String text = "SELECT 1";
        Parsed parsed = Sql.parse(text).getFirst();
        CachedStatement statement =
                new CachedStatement(parsed, new Statements.Key(text, List.of(), List.of(), null), owner, true);
        Environment environment = new Environment(catalog, SystemObjects.NONE, () -> 1);
        plans.add(statement, catalog);
        statement.setPlanned(
                Planned.of(catalog, null, null, Sql.bind(parsed, environment, List.of()), Stored.ALL), true);
        return statement;
    }
}
