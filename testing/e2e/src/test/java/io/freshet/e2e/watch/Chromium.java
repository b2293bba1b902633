package io.freshet.e2e.watch;

import com.microsoft.playwright.Browser;
import com.microsoft.playwright.BrowserType;
import com.microsoft.playwright.Page;
import com.microsoft.playwright.Playwright;
import com.microsoft.playwright.assertions.PlaywrightAssertions;
import io.freshet.testkit.Tool;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A real browser. It notes what its pages ask for, and what they complain of. */
public final class Chromium implements AutoCloseable {
    private static final double PATIENCE_MILLIS = 120_000;

    final List<String> requests = new ArrayList<>();

    /** Uncaught exceptions, and whatever a script or the security policy wrote to the browser's console. */
    final List<String> complaints = new ArrayList<>();

    private final Playwright playwright = Playwright.create(new Playwright.CreateOptions()
            .setEnv(Map.of("PLAYWRIGHT_SKIP_BROWSER_DOWNLOAD", "1", "PLAYWRIGHT_NODEJS_PATH", Tool.NODE.path())));
    private final Browser browser = playwright
            .chromium()
            .launch(new BrowserType.LaunchOptions()
                    .setExecutablePath(Path.of(Tool.CHROMIUM.path()))
                    .setArgs(List.of("--disable-gpu", "--disable-quic")));

    /** A page that shares no remembered password with any other. */
    public Page open(String url) {
        PlaywrightAssertions.setDefaultAssertionTimeout(PATIENCE_MILLIS);
        Page page = browser.newPage(new Browser.NewPageOptions().setViewportSize(1440, 1000));
        page.setDefaultTimeout(PATIENCE_MILLIS);
        page.onRequest(request -> requests.add(request.url()));
        page.onPageError(complaints::add);
        page.onConsoleMessage(message -> {
            if (!message.text().startsWith("Failed to load resource")) {
                complaints.add(message.text());
            }
        });
        page.navigate(url);
        return page;
    }

    @Override
    public void close() {
        playwright.close();
    }
}
