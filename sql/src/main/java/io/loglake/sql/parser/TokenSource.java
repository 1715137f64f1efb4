package io.loglake.sql.parser;

import io.loglake.sql.parser.Lexeme.Kind;
import io.loglake.sql.parser.generated.PostgresParserConstants;
import io.loglake.sql.parser.generated.Token;
import io.loglake.sql.parser.generated.TokenManager;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Turns lexemes into the tokens of Calcite's grammar. Calcite reserves hundreds of words; here a
 * word is a keyword only where PostgreSQL reserves it or its neighbors leave no other reading. A
 * token's column is its 1-based character index.
 */
final class TokenSource implements TokenManager, PostgresParserConstants {
  static final Set<String> RESERVED_WORDS =
      splitWords(
          "all and any array as asc asymmetric between both case cross desc distinct else end except false fetch for "
              + "from full group having ilike in inner intersect is join lateral leading left like limit natural not null offset on only or order outer placing "
              + "right select similar some symmetric table then to trailing true union using when where window with");
  private static final Set<String> SPECIAL_FUNCTIONS =
      splitWords("cast cube exists extract overlay position rollup row substring trim values");
  private static final Set<String> LITERAL_TYPES =
      splitWords(
          "bigint bool boolean bytea date decimal double float8 int int4 int8 integer interval json jsonb numeric text time timestamp timestamptz uuid varchar");
  private static final Map<String, Integer> KIND_BY_OPERATOR =
      Map.ofEntries(
          Map.entry("=", EQ),
          Map.entry("<>", NE),
          Map.entry("<", LT),
          Map.entry("<=", LE),
          Map.entry(">", GT),
          Map.entry(">=", GE),
          Map.entry("+", PLUS),
          Map.entry("-", MINUS),
          Map.entry("*", STAR),
          Map.entry("/", SLASH),
          Map.entry("%", PERCENT_REMAINDER));
  static final Set<String> PREFIX_OPERATORS = splitWords("~ @ |/ ||/");
  private static final Set<String> COMPARISONS = splitWords("= <> < <= > >=");
  private static final Set<String> FRAME_STARTS = splitWords("between unbounded current interval");
  private static final Set<String> QUERY_STARTS = splitWords("select with values table (");
  private static final Set<String> CODE_POINT_COLLATIONS = splitWords("default C POSIX ucs_basic");
  private static final Map<String, Integer> KIND_BY_TEXT = new HashMap<>();

  static {
    for (int kind = 0; kind < tokenImage.length; kind++) {
      KIND_BY_TEXT.put(tokenImage[kind].replaceAll("[<>]", "").toLowerCase(Locale.ROOT), kind);
    }
    KIND_BY_TEXT.putAll(
        Map.of(
            "(",
            LPAREN,
            ")",
            RPAREN,
            "[",
            LBRACKET,
            "]",
            RBRACKET,
            ",",
            COMMA,
            ".",
            DOT,
            ":",
            NAMED_OPERATOR,
            "exists",
            EXISTS_CALL));
  }

  /** What a pair of parentheses encloses. */
  private enum Context {
    CAST,
    TRY_CAST,
    POSITION,
    USING,
    WINDOW,
    OTHER
  }

  private final LexemeCursor cursor;
  private final Deque<Context> contexts = new ArrayDeque<>(List.of(Context.OTHER));
  private final Deque<Token> pendingTokens = new ArrayDeque<>();
  private int previousKind = EOF;
  private int tokenStart;
  private int openJoinCount;
  private Context closedContext = Context.OTHER;
  private final Set<Token> joinClauses = new HashSet<>();

  TokenSource(LexemeCursor cursor) {
    this.cursor = cursor;
  }

  @Override
  public Token getNextToken() {
    while (pendingTokens.isEmpty()) {
      convertLexeme();
    }
    return pendingTokens.remove();
  }

  /**
   * Returns whether PostgreSQL reads {@code token}, at which the grammar failed, as part of a join.
   */
  boolean isUnsupportedJoinClause(Token token) {
    return joinClauses.contains(token);
  }

  private void convertLexeme() {
    Lexeme lexeme = cursor.peekLexeme(0);
    tokenStart = lexeme.start();
    if (previousKind == AS
        && (contexts.peek() == Context.CAST || contexts.peek() == Context.TRY_CAST)) {
      addToken(
          TYPE_NAME,
          (contexts.peek() == Context.TRY_CAST ? TypeNames.TRY_PREFIX : "")
              + TypeNames.readTypeName(cursor));
      return;
    }
    if (lexeme.kind() == Kind.WORD && previousKind != DOT && convertPhrase(lexeme.text())) {
      return;
    }
    cursor.readLexeme();
    String text = lexeme.text();
    switch (lexeme.kind()) {
      case WORD -> addToken(classifyWord(text), text);
      case QUOTED_IDENTIFIER -> addToken(QUOTED_IDENTIFIER, '"' + text.replace("\"", "\"\"") + '"');
      case STRING -> addString(text);
      case NUMBER ->
          addToken(
              text.chars().allMatch(Character::isDigit)
                  ? UNSIGNED_INTEGER_LITERAL
                  : APPROX_NUMERIC_LITERAL,
              text);
      case PARAMETER -> addToken(HOOK, text);
      case OPERATOR -> addOperator(text);
      case PUNCTUATION -> convertPunctuation(lexeme);
      case END -> addToken(EOF, "");
    }
  }

  /**
   * Converts a construct of several lexemes that starts with {@code word}; returns false if there
   * is none.
   */
  private boolean convertPhrase(String word) {
    if (previousKind == AS) {
      return cursor.peekLexeme(1).matches("(")
          ? cursor.acceptSyntax("materialized")
          : cursor.acceptSyntax("not", "materialized");
    }
    Lexeme next = cursor.peekLexeme(1);
    if (LITERAL_TYPES.contains(word) && isTypedLiteral()) {
      String typeName = TypeNames.readTypeName(cursor);
      String value = cursor.expectKind(Kind.STRING);
      addToken(
          TYPED_LITERAL,
          typeName.equals("interval")
              ? typeName + TypeNames.readIntervalQualifier(cursor)
              : typeName);
      addString(value);
    } else if (word.equals("from")
        && previousKind == SELECT
        && cursor.peekLexeme(-3).matches("exists")) {
      // EXISTS ignores the select list, which PostgreSQL allows to be empty.
      addToken(TRUE, "true");
    } else if (word.equals("only") && previousKind == FROM
        || word.equals("lateral") && !next.matches("(")) {
      // No table inherits from another, and a function in FROM is always lateral.
      cursor.readLexeme();
    } else if (word.equals("at") && cursor.acceptSyntax("at", "time", "zone")) {
      addToken(NAMED_OPERATOR, PostgresOperators.AT_TIME_ZONE);
    } else if (word.equals("operator") && cursor.acceptSyntax("operator", "(")) {
      cursor.acceptSyntax("pg_catalog", ".");
      String operator = cursor.expectKind(Kind.OPERATOR);
      if (operator.matches("[-+*/%^]")) {
        throw cursor.createUnsupportedError("OPERATOR() around an arithmetic operator");
      }
      addOperator(operator);
      cursor.expectSyntax(")");
    } else if (cursor.acceptSyntax("collate")) {
      cursor.acceptSyntax("pg_catalog", ".");
      if (!CODE_POINT_COLLATIONS.contains(cursor.peekLexeme(0).text())) {
        throw cursor.createUnsupportedError("a collation other than \"C\"");
      }
      addToken(POSTFIX_COLLATE, cursor.readLexeme().text());
    } else if (!next.matches("(")
        && (cursor.acceptSyntax("isnull") || cursor.acceptSyntax("notnull"))) {
      addToken(IS, "is");
      if (word.equals("notnull")) {
        addToken(NOT, "not");
      }
      addToken(NULL, "null");
    } else {
      rejectUnsupportedClause(word, next);
      return false;
    }
    return true;
  }

  /** Returns whether the type name at the cursor, which may have a precision, starts a literal. */
  private boolean isTypedLiteral() {
    int offset = cursor.peekLexeme(1).matches("(") && cursor.peekLexeme(3).matches(")") ? 4 : 1;
    Lexeme next = cursor.peekLexeme(offset);
    return next.kind() == Kind.STRING
        || next.matches("precision")
        || cursor.peekLexeme(offset + 2).matches("zone")
            && cursor.peekLexeme(offset + 1).matches("time")
            && !next.matches("at");
  }

  private void rejectUnsupportedClause(String word, Lexeme next) {
    String clause =
        switch (word) {
          case "into" -> word;
          case "delete" ->
              next.matches("from")
                      && (previousKind == EOF || previousKind == RPAREN || previousKind == LPAREN)
                  ? "a DELETE in WITH or EXPLAIN"
                  : null;
          case "update" ->
              (previousKind == EOF || previousKind == LPAREN)
                      && next.kind() != Kind.PUNCTUATION
                      && IntStream.range(2, 10)
                          .mapToObj(cursor::peekLexeme)
                          .anyMatch(later -> later.matches("set"))
                  ? "an UPDATE in WITH or EXPLAIN"
                  : null;
          case "merge" -> next.matches("into") ? "a MERGE in WITH or EXPLAIN" : null;
          case "for" -> contexts.size() == 1 ? "a locking clause" : null;
          case "rows", "row" -> next.matches("with") ? "with ties" : null;
          case "u", "b", "x", "n" ->
              next.start() == cursor.peekLexeme(0).end()
                      && (next.kind() == Kind.STRING
                          || next.matches("&") && cursor.peekLexeme(2).kind() == Kind.STRING)
                  ? "a string with a prefix other than E"
                  : null;
          case "groups" -> isFrameStart(next) ? word : null;
          case "exclude" ->
              contexts.peek() == Context.WINDOW
                      && (previousKind == ROW
                          || previousKind == PRECEDING
                          || previousKind == FOLLOWING)
                  ? word
                  : null;
          case "overlaps" -> previousKind == RPAREN && next.matches("(") ? word : null;
          case "like", "ilike" ->
              next.matchesAny(Set.of("any", "some", "all"))
                      && cursor.peekLexeme(3).matchesAny(Set.of("select", "with", "values"))
                  ? "a pattern match against a subquery"
                  : null;
          case "is" ->
              cursor
                      .peekLexeme(next.matches("not") ? 2 : 1)
                      .matchesAny(Set.of("normalized", "nfc", "nfd", "nfkc", "nfkd"))
                  ? "is normalized"
                  : null;
          case "similar" -> next.kind() == Kind.STRING ? "substring with similar" : null;
          case "ignore" -> next.matches("nulls") ? "ignore nulls" : null;
          default -> null;
        };
    if (clause != null) {
      throw cursor.createUnsupportedError(
          clause.matches("an? .*") ? clause : clause.toUpperCase(Locale.ROOT));
    }
  }

  /** Returns the kind of the word that the cursor has just read. */
  private int classifyWord(String word) {
    if (previousKind == DOT || previousKind == AS) {
      return IDENTIFIER;
    }
    Lexeme next = cursor.peekLexeme(0);
    if (word.equals("try_cast") && next.matches("(")) {
      return CAST;
    }
    if (word.equals("in") && contexts.peek() == Context.POSITION) {
      return FROM;
    }
    if ((word.equals("row") || word.equals("rows"))
        && (next.matches("only") || cursor.peekLexeme(-3).matches("offset"))) {
      return ROWS;
    }
    boolean isKeyword =
        switch (word) {
          case "left", "right" -> !next.matches("(");
          // The parenthesis ends OPERATOR(=).
          case "any", "some" ->
              cursor
                  .peekLexeme(cursor.peekLexeme(-2).matches(")") ? -3 : -2)
                  .matchesAny(COMPARISONS);
          case "all" ->
              previousKind != LIKE && previousKind != ILIKE && previousKind != NAMED_OPERATOR;
          case "by" -> previousKind == GROUP || previousKind == ORDER || previousKind == PARTITION;
          case "partition" -> next.matches("by");
          case "tablesample" -> true;
          case "filter", "repeatable" -> previousKind == RPAREN && next.matches("(");
          case "over" ->
              previousKind == RPAREN
                  && (next.matches("(")
                      || next.kind() == Kind.QUOTED_IDENTIFIER
                      || next.kind() == Kind.WORD && !next.matchesAny(RESERVED_WORDS));
          case "within" -> next.matches("group") && cursor.peekLexeme(1).matches("(");
          case "nulls" -> next.matches("first") || next.matches("last");
          case "first", "last", "next" -> previousKind == NULLS || previousKind == FETCH;
          case "rows", "range" -> isFrameStart(next);
          case "unbounded", "preceding", "following" -> contexts.peek() == Context.WINDOW;
          case "current" -> next.matches("row");
          case "row" -> previousKind == CURRENT || next.matches("(");
          case "escape" ->
              next.kind() == Kind.STRING
                  || next.kind() == Kind.PARAMETER
                  || (previousKind == QUOTED_STRING
                      && (next.matches("(")
                          || (next.kind() == Kind.WORD && !next.matchesAny(RESERVED_WORDS))));
          case "unknown" ->
              previousKind == IS || previousKind == NOT && cursor.peekLexeme(-3).matches("is");
          case "grouping" -> next.matches("sets");
          case "recursive" -> previousKind == WITH && !next.matches("as") && !next.matches("(");
          case "sets" -> previousKind == GROUPING;
          case "ordinality" -> previousKind == WITH && cursor.peekLexeme(-3).matches(")");
          default ->
              RESERVED_WORDS.contains(word)
                  || next.matches("(") && SPECIAL_FUNCTIONS.contains(word);
        };
    return isKeyword ? KIND_BY_TEXT.getOrDefault(word, IDENTIFIER) : IDENTIFIER;
  }

  private boolean isFrameStart(Lexeme lexeme) {
    return contexts.peek() == Context.WINDOW
        && (lexeme.matchesAny(FRAME_STARTS)
            || lexeme.kind() == Kind.NUMBER
            || lexeme.kind() == Kind.PARAMETER
            || lexeme.kind() == Kind.STRING);
  }

  private void convertPunctuation(Lexeme lexeme) {
    switch (lexeme.text()) {
      case "::" -> {
        addToken(POSTFIX_CAST, TypeNames.readTypeName(cursor));
        return;
      }
      case "(" ->
          contexts.push(
              switch (previousKind) {
                case CAST ->
                    cursor.peekLexeme(-2).matches("try_cast") ? Context.TRY_CAST : Context.CAST;
                case POSITION -> Context.POSITION;
                case USING -> Context.USING;
                case OVER -> Context.WINDOW;
                case AS ->
                    cursor.peekLexeme(0).matchesAny(QUERY_STARTS) ? Context.OTHER : Context.WINDOW;
                default -> Context.OTHER;
              });
      case ")" -> {
        if (contexts.size() > 1) {
          closedContext = contexts.pop();
        }
      }
      case "[", "]", ",", ".", ":" -> {}
      default -> throw cursor.createSyntaxError(lexeme.start(), lexeme.end());
    }
    addToken(KIND_BY_TEXT.getOrDefault(lexeme.text(), EOF), lexeme.text());
  }

  private void addOperator(String operator) {
    if (PREFIX_OPERATORS.contains(operator)
        && (previousKind == NAMED_OPERATOR || KIND_BY_OPERATOR.containsValue(previousKind))) {
      throw cursor.createUnsupportedError("the prefix operator " + operator);
    }
    addToken(KIND_BY_OPERATOR.getOrDefault(operator, NAMED_OPERATOR), operator);
  }

  private void addString(String value) {
    addToken(QUOTED_STRING, '\'' + value.replace("'", "''") + '\'');
  }

  private void addToken(int kind, String image) {
    Token token = new Token();
    token.kind = kind;
    token.image = image;
    token.beginLine = 1;
    token.endLine = 1;
    token.beginColumn = tokenStart + 1;
    token.endColumn = Math.max(tokenStart + 1, cursor.peekLexeme(-1).end());
    pendingTokens.add(token);
    if ((kind == ON && openJoinCount > 0)
        || (kind == AS && previousKind == RPAREN && closedContext == Context.USING)) {
      joinClauses.add(token);
    }
    openJoinCount +=
        switch (kind) {
          case JOIN -> 1;
          case ON, USING, CROSS, NATURAL -> previousKind == DISTINCT ? 0 : -1;
          default -> 0;
        };
    previousKind = kind;
  }

  private static Set<String> splitWords(String words) {
    return new HashSet<>(List.of(words.split(" ")));
  }
}
