package io.freshet.e2e.manual;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.e2e.Program;
import io.freshet.runtime.real.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** {@code ReleaseTest} checks that the file of each link is in the release. This checks the part after the {@code #}. */
class LinksTest {
    private static final Pattern LINK_TO_A_HEADING = Pattern.compile("]\\(([^):#\\s]*)#([^)\\s]+)\\)");
    private static final Pattern HEADING = Pattern.compile("^#+ (.*)", Pattern.MULTILINE);

    @Test
    void everyLinkToAHeadingFindsIt() throws IOException {
        List<Path> pages = new ArrayList<>(FileTrees.files(Program.ROOT.resolve("docs")));
        pages.removeIf(file -> !file.toString().endsWith(".md"));
        pages.addAll(List.of(Program.ROOT.resolve("README.md"), Program.ROOT.resolve("CHANGELOG.md")));

        List<String> found = new ArrayList<>();
        List<String> broken = new ArrayList<>();
        for (Path page : pages) {
            for (MatchResult link :
                    LINK_TO_A_HEADING.matcher(Files.readString(page)).results().toList()) {
                Path target = link.group(1).isEmpty() ? page : page.resolveSibling(link.group(1));
                (anchors(target).contains(link.group(2)) ? found : broken).add(page + ": " + link.group());
            }
        }
        assertThat(found).isNotEmpty();
        assertThat(broken).isEmpty();
    }

    /** As GitHub makes them: in lower case, with hyphens for spaces, and no other punctuation. */
    private static List<String> anchors(Path page) throws IOException {
        return HEADING.matcher(Files.readString(page))
                .results()
                .map(heading -> heading.group(1).toLowerCase(Locale.ROOT))
                .map(heading -> heading.replaceAll("[^\\w -]", "").replace(' ', '-'))
                .toList();
    }
}
