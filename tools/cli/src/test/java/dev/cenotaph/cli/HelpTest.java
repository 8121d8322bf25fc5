package dev.cenotaph.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import dev.cenotaph.cli.remote.Failure;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import picocli.CommandLine;

class HelpTest {
  private static final Pattern WORD = Pattern.compile("\"[^\"]*\"|'[^']*'|\\S+");

  static Stream<String> commands() {
    return names(Cenotaph.commandLine());
  }

  private static Stream<String> names(CommandLine command) {
    return Stream.concat(
        Stream.of(command.getCommandSpec().qualifiedName()),
        command.getSubcommands().values().stream().flatMap(HelpTest::names));
  }

  private static String run(String line) {
    StringWriter out = new StringWriter();
    String[] args = Splitter.on(' ').splitToStream(line).skip(1).toArray(String[]::new);
    CommandLine command = Cenotaph.commandLine(args).setUsageHelpWidth(300);
    assertThat(command.setOut(new PrintWriter(out)).execute(args)).isZero();
    return out.toString();
  }

  @ParameterizedTest
  @MethodSource("commands")
  void helpHasExamplesThatParse(String command) {
    String help = run(command + " --help");
    assertThat(help).contains("Examples:");
    List<String> examples =
        help.substring(help.indexOf("Examples:"))
            .lines()
            .filter(line -> line.contains(command + " ") || line.endsWith(command))
            .map(line -> line.substring(line.indexOf(command)).replaceAll(" [|>#].*|\\)$", ""))
            .toList();
    assertThat(examples).isNotEmpty();
    for (String example : examples) {
      String[] args =
          WORD.matcher(example).results().skip(1).map(MatchResult::group).toArray(String[]::new);
      assertThat(Cenotaph.commandLine(args).parseArgs(args).hasSubcommand()).as(example).isTrue();
    }
  }

  @ParameterizedTest
  @EnumSource
  void everyExitCodeIsDocumented(Failure.Kind kind) throws Exception {
    assertThat(Cenotaph.commandLine().getCommandSpec().usageMessage().exitCodeList())
        .containsKey("" + kind.exitCode);
    assertThat(Files.readString(Path.of("../../docs/reference.md")))
        .contains("| " + kind.exitCode + " |");
  }

  @Test
  void bashCompletesAnOption(@TempDir Path folder) throws Exception {
    Path script = Files.writeString(folder.resolve("completion"), run("cenotaph completion"));
    String press =
        """
        source "$0"
        COMP_LINE='cenotaph erase --wa' COMP_WORDS=(cenotaph erase --wa) COMP_CWORD=2
        _complete_cenotaph
        echo "${COMPREPLY[@]}"
        """;
    Process bash = new ProcessBuilder("bash", "-c", press, script.toString()).start();
    assertThat(new String(bash.getInputStream().readAllBytes(), UTF_8).strip()).isEqualTo("--wait");
  }
}
