package io.freshet.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.core.row.Allowance;
import io.freshet.core.row.Effort;
import java.util.concurrent.CancellationException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A short statement that uses a long body many times is counted for what it takes. */
class LongBodiesTest {
    private static final int LENGTH = 100_000;

    private final TestCatalog catalog = new TestCatalog("s")
            .define("CREATE TABLE s.t (id int PRIMARY KEY)")
            .define("CREATE FUNCTION big(i int) RETURNS text LANGUAGE sql RETURN '" + "x".repeat(LENGTH) + "' || i");

    @Test
    void manyUsesTakeFromTheAllowanceAndAFewDoNot() {
        assertThat(spentOn(3)).isZero();
        assertThat(spentOn(100)).isGreaterThan(100L * LENGTH - (4 << 20));
    }

    @Test
    void manyUsesCanBeCancelled() {
        Runnable cancel = () -> {
            throw new CancellationException();
        };
        assertThatThrownBy(() -> Effort.until(cancel, () -> spentOn(100))).isInstanceOf(CancellationException.class);
    }

    private long spentOn(int calls) {
        return Allowance.within(() -> {
            catalog.bind(IntStream.range(0, calls)
                    .mapToObj(i -> "big(id + " + i + ")")
                    .collect(Collectors.joining(", ", "SELECT ", " FROM s.t")));
            return Allowance.spent();
        });
    }
}
