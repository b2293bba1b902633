package io.freshet.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.core.SqlException;
import org.junit.jupiter.api.Test;

class StateBudgetTest {
    private static final long MB = 1 << 20;

    @Test
    void workersBeyondThePlanShareItsMemory() {
        StateBudget budget = new StateBudget(90 * MB);
        StateBudget.Share share = budget.open();
        budget.shareAmong(1);
        assertThat(share.roomBytes()).isEqualTo(60 * MB);
        budget.shareAmong(6);
        assertThat(share.roomBytes()).isEqualTo(20 * MB);
    }

    @Test
    void aShadowStopsFirstAndNoOtherRangeStopsForIt() {
        StateBudget budget = new StateBudget(100 * MB);
        StateBudget.Share holder = budget.open();
        StateBudget.Share shadow = budget.open();
        shadow.setShadow(true);
        holder.hold(60 * MB);
        shadow.hold(35 * MB);

        holder.hold(90 * MB);
        assertThatThrownBy(() -> shadow.hold(37 * MB)).isInstanceOf(SqlException.class);

        shadow.setShadow(false);
        assertThatThrownBy(() -> holder.hold(92 * MB)).isInstanceOf(SqlException.class);
    }

    @Test
    void onlyTheBiggestRangeStopsAndItsMemoryIsThenFree() {
        StateBudget budget = new StateBudget(100 * MB);
        StateBudget.Share small = budget.open();
        StateBudget.Share big = budget.open();
        big.hold(60 * MB);

        small.hold(45 * MB);
        assertThatThrownBy(() -> big.hold(62 * MB)).hasMessageContaining("limit of 100 MB");

        big.close();
        small.hold(99 * MB);
        StateBudget.Share late = budget.open();
        late.hold(10 * MB);
        assertThatThrownBy(() -> late.hold(20 * MB)).isInstanceOf(SqlException.class);
    }
}
