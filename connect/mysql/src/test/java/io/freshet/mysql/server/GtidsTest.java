package io.freshet.mysql.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GtidsTest {
    private static final String A = "3e11fa47-71ca-11e1-9e33-c80aa9429562";
    private static final String B = "ae11fa47-71ca-11e1-9e33-c80aa9429562";

    @Test
    void itReadsTagsThreadsAndLineBreaks() {
        Gtids set = Gtids.parse(B.toUpperCase(Locale.ROOT) + ":7#12:8#13,\n" + A + ":1-3:5:late:2");
        assertThat(set).hasToString(A + ":1-3:5," + A + ":late:2," + B + ":7-8");
        assertThat(set.from(A).size()).isEqualTo(5);
        assertThat(set.highest()).hasToString(A + ":5," + A + ":late:2," + B + ":8");
    }

    @Test
    void theOwnedOnesHaveNoCommaBetweenTheirSeries() {
        assertThat(Gtids.parse(A + ":7#12" + A + ":batch:3#1" + B + ":4#345"))
                .hasToString(A + ":7," + A + ":batch:3," + B + ":4");
    }

    @ParameterizedTest
    @ValueSource(strings = {"5", A, A + ":", A + ":0", A + ":3-2", A + ":tag", A + ":1,", "x:1", A + ":1'"})
    void anythingElseIsRefused(String text) {
        assertThatIllegalArgumentException().isThrownBy(() -> Gtids.parse(text));
    }

    @Test
    void itAgreesWithPlainSets() {
        Random random = new Random(1);
        for (int round = 0; round < 500; round++) {
            Set<Gtid> left = draw(random);
            Set<Gtid> right = draw(random);
            Gtids difference = of(left).minus(of(right));
            assertThat(of(left).covers(of(right))).isEqualTo(left.containsAll(right));
            assertThat(right).noneMatch(difference::has);
            left.removeAll(right);
            assertThat(left).allMatch(difference::has).hasSize((int) difference.size());
            assertThat(Gtids.parse(difference.toString())).isEqualTo(difference);
        }
    }

    private static Set<Gtid> draw(Random random) {
        Set<Gtid> set = new HashSet<>();
        for (int left = random.nextInt(20); left > 0; left--) {
            set.add(new Gtid(List.of(A, A + ":t", B).get(random.nextInt(3)), 1 + random.nextInt(8)));
        }
        return set;
    }

    private static Gtids of(Set<Gtid> set) {
        return set.stream().map(Gtids::of).reduce(Gtids.NONE, Gtids::union);
    }
}
