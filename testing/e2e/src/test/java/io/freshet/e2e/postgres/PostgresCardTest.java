package io.freshet.e2e.postgres;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static io.freshet.e2e.postgres.Following.run;

import com.microsoft.playwright.Locator;
import com.microsoft.playwright.Page;
import io.freshet.e2e.watch.Chromium;
import io.freshet.e2e.watch.Site;
import org.junit.jupiter.api.Test;

/** A PostgreSQL source's card in the console, in a real browser. */
class PostgresCardTest {
    @Test
    void showsItsServerAndWhyItHasStopped() {
        try (Following source = Following.prepare(
                        "carded",
                        Following.shared(1),
                        "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)",
                        "DROP PUBLICATION freshet; CREATE PUBLICATION freshet FOR TABLE t WHERE (100 / id > 1)");
                Chromium browser = new Chromium();
                Page page = browser.open(Site.of(Following.freshet().gateway(1)).consoleUrl())) {
            run(source.servers.createSourceOnPrimary(source.name));
            Locator card = page.locator(".source:has-text('carded')");
            assertThat(card.locator(".pill.good:text-is('streaming')")).isVisible();
            assertThat(card).containsText(source.status("decoding_server"));
            assertThat(card).not().containsText("NaN");

            source.write("INSERT INTO t VALUES (0)", "DELETE FROM t WHERE id = 0");
            assertThat(card.locator(".pill.late:text-is('stopped')")).isVisible();
            assertThat(card.locator(".notice")).containsText("can't send a change");

            run("ALTER SOURCE carded RESYNC");
            assertThat(card.locator(".pill.good:text-is('streaming')")).isVisible();
            assertThat(card.locator(".notice")).hasCount(0);
        }
    }
}
