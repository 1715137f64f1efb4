package io.loglake.cli;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Stack;
import picocli.CommandLine;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;

/** Parses a {@link SettingArgument} into an option of type {@code Map<String, String>}. */
public final class SettingConsumer implements CommandLine.IParameterConsumer {
  @Override
  @SuppressWarnings("JdkObsolete") // picocli's interface has a Stack.
  public void consumeParameters(Stack<String> arguments, ArgSpec option, CommandSpec command) {
    try {
      SettingArgument setting =
          SettingArgument.parseArgument(arguments.isEmpty() ? "" : arguments.pop());
      Map<String, String> settings = new LinkedHashMap<>(option.<Map<String, String>>getValue());
      settings.put(setting.key(), setting.value());
      option.setValue(settings);
    } catch (CommandLine.TypeConversionException exception) {
      throw new CommandLine.ParameterException(
          command.commandLine(),
          "Invalid value for option '--set': " + exception.getMessage(),
          exception);
    }
  }
}
