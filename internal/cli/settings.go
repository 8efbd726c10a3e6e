package cli

import (
	"encoding"
	"errors"
	"fmt"
	"io/fs"
	"reflect"
	"strconv"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/operator"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
)

// homeFlag adds the --home that a command must be given.
func homeFlag(cmd *cobra.Command) *home.Home {
	var dir string
	cmd.Flags().StringVar(&dir, "home", "", "the node's folder")
	require(cmd, "home")
	return (*home.Home)(&dir)
}

// closeHomeToGroup comes before any command that is given a home, since any may be the first after a mount.
func closeHomeToGroup(cmd *cobra.Command) {
	if dir, _ := cmd.Flags().GetString("home"); dir != "" && home.Home(dir).Find() == nil {
		if changed := home.Home(dir).CloseToGroup(); changed > 0 {
			fmt.Fprintf(cmd.ErrOrStderr(), "The group could read and write %d of the home's keys and private folders, and no longer can.\n", changed)
		}
	}
}

// settingFlags adds a flag for each key of node.toml, so that the two cannot drift apart.
func settingFlags(cmd *cobra.Command) {
	eachSetting(new(home.DefaultSettings()), func(name, usage string, field reflect.Value) {
		switch {
		case field.Kind() == reflect.Bool:
			cmd.Flags().Bool(name, field.Bool(), usage)
		case field.Kind() == reflect.Slice:
			cmd.Flags().Var(new(listFlag), name, usage)
		case field.IsZero():
			cmd.Flags().String(name, "", usage)
		default: // Only the help shows this value: a flag that is not given leaves node.toml's alone.
			cmd.Flags().String(name, fmt.Sprint(field), usage)
		}
		cobra.CheckErr(cmd.Flags().SetAnnotation(name, isSetting, nil))
	})
}

// listFlag adds up a setting that is given more than once. Its text has commas, so it can be passed on as one flag.
type listFlag []string

func (f *listFlag) Set(text string) error { *f = append(*f, text); return nil }
func (f *listFlag) Type() string          { return "strings" }
func (f *listFlag) String() string        { return strings.Join(*f, ",") }

// readSettings lays the flags and the environment over the home's node.toml.
func readSettings(cmd *cobra.Command, dir home.Home) (home.Settings, error) {
	settings, err := dir.ReadSettings()
	eachSetting(&settings, func(name, _ string, field reflect.Value) {
		if flag := cmd.Flags().Lookup(name); err == nil && flag != nil && flag.Changed {
			if err = setField(field, flag.Value.String()); err != nil {
				err = fmt.Errorf("--%s: %w", name, err)
			}
		}
	})
	if err != nil {
		return settings, err
	}
	return settings, checkSettings(settings)
}

func checkSettings(settings home.Settings) error {
	return errors.Join(settings.Check(), checkPeers(home.EnginePart, settings.Engine.P2P), checkPeers(home.ConsensusPart, settings.Consensus.P2P))
}

func checkPeers(part home.Part, peers home.P2P) error {
	var errs []error
	note := func(key string, err error) {
		if err != nil {
			errs = append(errs, fmt.Errorf("%s.p2p.%s: %w", part, key, err))
		}
	}
	_, err := p2p.Identity{}.Address(peers.Listen)
	note("listen", err)
	if peers.Advertise != "" {
		_, err := p2p.Identity{}.Address(peers.Advertise)
		note("advertise", err)
	}
	for _, address := range peers.Boot {
		_, err := p2p.AddressPeer(address)
		note("boot", err)
	}
	return errors.Join(errs...)
}

func eachSetting(settings *home.Settings, visit func(name, usage string, field reflect.Value)) {
	var walk func(prefix string, table reflect.Value)
	walk = func(prefix string, table reflect.Value) {
		for description, field := range table.Fields() {
			key, _, _ := strings.Cut(description.Tag.Get("toml"), ",")
			name := prefix + strings.ReplaceAll(key, "_", "-")
			if _, isText := field.Addr().Interface().(encoding.TextUnmarshaler); field.Kind() == reflect.Struct && !isText {
				walk(name+".", field)
			} else {
				visit(name, description.Tag.Get("comment"), field)
			}
		}
	}
	walk("", reflect.ValueOf(settings).Elem())
}

func setField(field reflect.Value, text string) (err error) {
	switch into := field.Addr().Interface().(type) {
	case encoding.TextUnmarshaler:
		err = into.UnmarshalText([]byte(text))
	case *string:
		*into = text
	case *[]string:
		*into = strings.FieldsFunc(text, func(r rune) bool { return r == ',' })
	case *bool:
		*into, err = strconv.ParseBool(text)
	case *int:
		*into, err = strconv.Atoi(text)
	case *uint64:
		*into, err = strconv.ParseUint(text, 10, 64)
	default:
		err = fmt.Errorf("a %s can be set only in node.toml", field.Type())
	}
	if _, ok := errors.AsType[*strconv.NumError](err); ok {
		return fmt.Errorf("%q does not fit a setting of type %s", text, field.Type())
	}
	return err
}

// unreachable explains why the node that [operatorNodeFlags] named did not answer.
func unreachable(cmd *cobra.Command, err error) error {
	dir, _ := cmd.Flags().GetString("home")
	if dir == "" {
		return fmt.Errorf("the engine is not running, or not at that URL: %w", err)
	}
	switch {
	case home.Home(dir).IsSigners(): // Under systemd, to start a node here would stop the signer.
		return operator.ErrSignersHome
	case errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ECONNREFUSED):
		return fmt.Errorf("the engine is not running; start it with `sudo systemctl start larchmont.target`, "+
			"or without the package with `larchmont node --home %s`", dir)
	}
	return err
}

// operatorNodeFlags lets an operator name one node by its home or by its URL.
func operatorNodeFlags(cmd *cobra.Command) func() (client.Node, error) {
	dir := cmd.Flags().String("home", "", "the node's folder")
	url := cmd.Flags().String("node", "http://"+home.DefaultSettings().API.Listen, "the node's URL, if --home is not given")
	cobra.CheckErr(cmd.Flags().SetAnnotation("node", standsFor, []string{"home"}))
	return func() (client.Node, error) {
		if *dir == "" {
			return client.Node{URL: *url}, nil
		}
		return operator.PublicAPI(home.Home(*dir))
	}
}
