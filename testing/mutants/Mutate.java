import com.sun.source.tree.ClassTree;
import com.sun.source.tree.CompilationUnitTree;
import com.sun.source.tree.MethodTree;
import com.sun.source.tree.Tree;
import com.sun.source.tree.VariableTree;
import com.sun.source.util.JavacTask;
import com.sun.source.util.SourcePositions;
import com.sun.source.util.Trees;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.tools.JavaCompiler;
import javax.tools.ToolProvider;

/**
 * Applies mutants to copies of the sources, for {@code testing/mutants/run}, which describes them.
 *
 * <p>The arguments are a folder and the mutants' files. Each mutant gets a folder in it, with the
 * edited classes in {@code src}, the edited resources in {@code classes}, and the words that say
 * how to catch it in {@code check}. A mutant that no longer applies is reported, and fails the run.
 */
final class Mutate {
  /** A mutant that does not fit today's sources. */
  private static final class Stale extends Exception {
    Stale(String why) {
      super(why);
    }
  }

  /** A stretch of a file. Its name is a method's or a field's, or for a constructor the class's. */
  private record Span(Path file, String name, int start, int end) {}

  private record Edit(Span place, String replacement) {}

  /** The fields and methods of the classes in a file, and the names of their supertypes. */
  private record Outline(List<Span> members, List<String> supertypes) {}

  private final Map<String, List<Path>> filesByName = new HashMap<>();
  private final Map<Path, Outline> outlines = new HashMap<>();

  /** Every module is two folders deep. */
  private Mutate() throws IOException {
    try (Stream<Path> folders = Files.walk(Path.of(""), 3)) {
      for (Path src : folders.filter(at -> at.getNameCount() == 3 && at.endsWith("src")).toList()) {
        try (Stream<Path> files = Files.walk(src)) {
          files.forEach(file -> named(file.getFileName().toString()).add(file));
        }
      }
    }
  }

  public static void main(String[] args) throws IOException {
    Mutate sources = new Mutate();
    boolean allApply = true;
    for (String file : List.of(args).subList(1, args.length)) {
      String name = Path.of(file).getFileName().toString().replace(".mutant", "");
      try {
        sources.apply(Files.readAllLines(Path.of(file)), Path.of(args[0], name));
      } catch (Stale e) {
        System.out.println(file + " is stale: " + e.getMessage());
        allApply = false;
      }
    }
    System.exit(allApply ? 0 : 1);
  }

  private void apply(List<String> lines, Path folder) throws IOException, Stale {
    Map<Path, List<Edit>> edits = new HashMap<>();
    String check = "";
    String place = "";
    String old = "";
    for (String line : lines) {
      String kind = line.split(" ", 2)[0];
      String text = line.substring(kind.length()).strip();
      switch (kind) {
        case "#", "" -> {}
        case "simulation", "copies" -> check = line;
        case "test" -> check = "test " + findTest(text);
        case "in" -> place = text;
        case "-" -> old = text;
        case "+" -> {
          Span found = find(place, old);
          edits.computeIfAbsent(found.file, any -> new ArrayList<>()).add(new Edit(found, text));
        }
        default -> throw new Stale("testing/mutants/run describes no such line: " + line);
      }
    }
    if (check.isEmpty() || edits.isEmpty()) {
      throw new Stale("it needs a check and an edit");
    }
    write(folder.resolve("check"), check + "\n");
    for (var file : edits.entrySet()) {
      write(folder.resolve(destination(file.getKey())), edited(file.getKey(), file.getValue()));
    }
  }

  /** The test's module, the full name of its class, and its method. */
  private String findTest(String test) throws IOException, Stale {
    String[] words = classAndMember(test);
    List<Path> files = new ArrayList<>();
    for (Path file : named(words[0] + ".java")) {
      if (declaresOrInherits(file, words[1])) {
        files.add(file);
      }
    }
    if (files.size() != 1) {
      throw new Stale(files.size() + " tests are named " + test);
    }
    Path file = files.get(0);
    String className = withinRoot(file).toString().replace(".java", "").replace('/', '.');
    return file.subpath(0, 2) + " " + className + " " + words[1];
  }

  private boolean declaresOrInherits(Path file, String method) throws IOException {
    for (String supertype : outline(file).supertypes) {
      for (Path parent : named(supertype + ".java")) {
        if (!parent.equals(file) && declaresOrInherits(parent, method)) {
          return true;
        }
      }
    }
    return outline(file).members.stream().anyMatch(member -> member.name.equals(method));
  }

  /** The one occurrence of the text in a resource, or in the members that have the given name. */
  private Span find(String place, String text) throws IOException, Stale {
    List<Span> found = new ArrayList<>();
    for (Path resource : named(place)) {
      if (resource.getName(4).toString().equals("resources")) {
        found.addAll(occurrences(new Span(resource, place, 0, read(resource).length()), text));
      }
    }
    String[] words = classAndMember(place);
    List<String> elsewhere = new ArrayList<>();
    for (Path file : named(words[0] + ".java")) {
      for (Span member : outline(file).members) {
        if (member.name.equals(words[1])) {
          found.addAll(occurrences(member, text));
        } else if (!occurrences(member, text).isEmpty()) {
          elsewhere.add(words[0] + "." + member.name);
        }
      }
    }
    if (found.size() != 1) {
      String hint = elsewhere.isEmpty() ? "" : "\n  It occurs in " + String.join(", ", elsewhere);
      throw new Stale(place + " must have this once, not " + found.size() + " times: " + text + hint);
    }
    return found.get(0);
  }

  /** White space is ignored, so that the formatter may break a line anywhere. */
  private static List<Span> occurrences(Span within, String text) throws IOException {
    String pattern =
        Stream.of(text.replaceAll("\\s", "").split(""))
            .map(Pattern::quote)
            .collect(Collectors.joining("\\s*"));
    Matcher matcher = Pattern.compile(pattern).matcher(read(within.file));
    matcher.region(within.start, within.end);
    List<Span> found = new ArrayList<>();
    while (matcher.find()) {
      found.add(new Span(within.file, within.name, matcher.start(), matcher.end()));
    }
    return found;
  }

  private static String edited(Path file, List<Edit> edits) throws IOException {
    StringBuilder source = new StringBuilder(read(file));
    edits.sort((one, other) -> other.place.start - one.place.start);
    edits.forEach(edit -> source.replace(edit.place.start, edit.place.end, edit.replacement));
    return source.toString();
  }

  private Outline outline(Path file) throws IOException {
    if (!outlines.containsKey(file)) {
      JavaCompiler compiler = ToolProvider.getSystemJavaCompiler();
      var files = compiler.getStandardFileManager(null, null, StandardCharsets.UTF_8);
      var task =
          (JavacTask) compiler.getTask(null, files, null, null, null, files.getJavaFileObjects(file));
      CompilationUnitTree unit = task.parse().iterator().next();
      Outline outline = new Outline(new ArrayList<>(), new ArrayList<>());
      for (Tree type : unit.getTypeDecls()) {
        describe((ClassTree) type, file, unit, Trees.instance(task).getSourcePositions(), outline);
      }
      outlines.put(file, outline);
    }
    return outlines.get(file);
  }

  private static void describe(
      ClassTree type, Path file, CompilationUnitTree unit, SourcePositions at, Outline outline) {
    Stream.concat(Stream.ofNullable(type.getExtendsClause()), type.getImplementsClause().stream())
        .forEach(supertype -> outline.supertypes.add(supertype.toString().split("<")[0]));
    for (Tree member : type.getMembers()) {
      if (member instanceof ClassTree nested) {
        describe(nested, file, unit, at, outline);
        continue;
      }
      CharSequence name = type.getSimpleName();
      if (member instanceof VariableTree field) {
        name = field.getName();
      } else if (member instanceof MethodTree method && method.getReturnType() != null) {
        name = method.getName();
      }
      int start = (int) at.getStartPosition(unit, member);
      int end = (int) at.getEndPosition(unit, member);
      outline.members.add(new Span(file, name.toString(), start, Math.max(start, end)));
    }
  }

  private List<Path> named(String fileName) {
    return filesByName.computeIfAbsent(fileName, any -> new ArrayList<>());
  }

  private static String[] classAndMember(String place) throws Stale {
    String[] words = place.split("\\.", 2);
    if (words.length != 2 || place.contains(" ")) {
      throw new Stale("expected CLASS.METHOD, not \"" + place + "\"");
    }
    return words;
  }

  private static Path destination(Path file) {
    return Path.of(file.toString().endsWith(".java") ? "src" : "classes").resolve(withinRoot(file));
  }

  /** The part after a root such as {@code store/node/src/main/java}. */
  private static Path withinRoot(Path file) {
    return file.subpath(5, file.getNameCount());
  }

  private static String read(Path file) throws IOException {
    return Files.readString(file);
  }

  private static void write(Path file, String text) throws IOException {
    Files.createDirectories(file.getParent());
    Files.writeString(file, text);
  }
}
