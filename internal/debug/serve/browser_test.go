package serve_test

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/network"
	"github.com/chromedp/chromedp"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/lab/browser"
)

var screenshots = flag.String("screenshots", "", "save a picture of each page in this `folder`")

const markup = `"><img  src=x onerror=alert(1)></title></style></svg><script>alert(1)</script>/../#?&=%`

// faults lists what is wrong with a loaded page, whatever it shows.
const faults = `[
	document.querySelector("script, img, iframe") && "captured text became an element",
	performance.getEntriesByType("resource").length && "it fetched something",
	getComputedStyle(document.querySelector(".top > div")).display != "flex" && "the style sheet is not applied",
	document.querySelectorAll("main h1").length != 1 && "it has no one headline",
	document.documentElement.scrollWidth > innerWidth && "it scrolls sideways",
	/ZgotmplZ|NaN/.test(document.documentElement.outerHTML) && "a value was mangled",
	[...document.querySelectorAll("input:not([type=hidden])")].some(e => !e.labels.length && !e.ariaLabel) && "a field has no label",
	[...document.querySelectorAll("code, h1, .list th a")].some(e => e.checkVisibility() && e.textContent.includes("  ") && !e.innerText.includes("  ")) && "a run of spaces reads as one",
	[...document.querySelectorAll(".values:not(.list) td")].some(e => e.offsetWidth < 80) && "a value's column is too narrow to read",
	[...document.querySelectorAll("code")].some(e => getComputedStyle(e).unicodeBidi != "isolate") && "captured text may reorder its sentence",
	[...document.querySelectorAll(".probes th, .probes .result, [data-label=Kind]")].some(e => {
		const word = new Range(), text = e.firstChild
		return text && (word.setStart(text, 0), word.setEnd(text, text.data.search(/\W|$/)), word.getClientRects().length > 1)
	}) && "one of our own words is broken",
].filter(Boolean).join("; ")`

func TestEveryPageFitsAPhoneAndKeepsNamesAsText(t *testing.T) {
	named := func(name string) string { return string(Must(json.Marshal(name + markup))) }
	s := startServe(t, "--local", examples(t, `"doc-42"`, named("doc-42"), `"doc-43"`, named("doc-43"), `"likes"`, named("likes"), `"v1.9"`, named("v1.9"), `"replica":"b"`, `"replica":`+named("b")))
	tab := browser.Start(t)
	browser.Run(t, tab, chromedp.Navigate(s.root+"?token="+s.token))
	pages := s.crawl()
	maps.DeleteFunc(pages, func(_, body string) bool { return !strings.HasPrefix(body, "<!doctype html>") })
	kinds := map[string]bool{}
	for i, address := range append(slices.Sorted(maps.Keys(pages)), "bisect?room="+url.QueryEscape(markup), "./?prefix="+url.QueryEscape(markup)) {
		kind, _, _ := strings.Cut(address, "?")
		kinds[kind] = true
		browser.Run(t, tab, chromedp.Navigate(s.root+address))
		for _, width := range []int64{360, 820, 1280} {
			browser.Run(t, tab, chromedp.EmulateViewport(width, 700))
			Equal(t, fmt.Sprintf("faults of %s at %d pixels", address, width), browser.Run(t, tab, chromedp.Evaluate[string](faults)), "")
			if *screenshots != "" {
				picture := browser.Run(t, tab, chromedp.FullScreenshot(100))
				Check(os.WriteFile(filepath.Join(*screenshots, fmt.Sprintf("%d-%d.png", i, width)), picture, 0o600))
			}
		}
	}
	Equal(t, "the kinds of page", slices.Sorted(maps.Keys(kinds)), []string{"./", "./ask", "bisect", "diff", "replicas", "show"})
}

// keyboard is someone with no mouse.
type keyboard struct {
	t   *testing.T
	tab context.Context
}

func (k keyboard) press(keys string) { browser.Run(k.t, k.tab, chromedp.KeyEvent(keys)) }

// tabTo goes on to the element that a selector matches, which must then be seen to have the focus.
func (k keyboard) tabTo(selector string) {
	k.t.Helper()
	focused := fmt.Sprintf(`document.activeElement.matches(%q) && getComputedStyle(document.activeElement).outlineStyle == "solid"`, selector)
	for range 40 {
		if browser.Run(k.t, k.tab, chromedp.Evaluate[bool](focused)) {
			return
		}
		k.press("\t")
	}
	k.t.Fatalf("the tab key doesn't reach %s", selector)
}

// await waits for a page with a headline, and for its first field to take the focus if it asks for that.
func (k keyboard) await(headline string) {
	k.t.Helper()
	ready := fmt.Sprintf(`document.readyState == "complete" && document.querySelector("h1").innerText == %q && !document.querySelector("[autofocus]:not(:focus)")`, headline)
	for wait.For(k.tab, 20*time.Millisecond) == nil {
		if is, err := chromedp.Run(k.tab, chromedp.Evaluate[bool](ready)); is && err == nil { // it fails while one page gives way to the next
			return
		}
	}
	k.t.Fatalf("no page says %q", headline)
}

func (k keyboard) follow(selector, headline string) {
	k.t.Helper()
	k.tabTo(selector)
	k.press("\r")
	k.await(headline)
}

func TestFromAnAlertsLinkToTheEventByKeyboard(t *testing.T) {
	s := startServe(t, "--local", examples(t))
	k := keyboard{t, browser.Start(t)}
	browser.Run(t, k.tab, chromedp.Navigate(s.incidents("prefix=doc-42")[0].URL))
	k.await("Sign in")
	k.press(s.token + "\r")
	k.await("Replica b misapplied event a:4")
	k.follow(`a[href^="show"]`, "Event a:4")
	k.follow(`.top a[href="./"]`, "Incidents")
	k.follow(`.incidents a[href*="doc-44"]`, "Events a:2 and b:1 don't commute")
	k.follow(`a[href^="diff"]`, "Replicas a and b differ in 1 key")

	k.follow(`a[href="./ask"]`, "Ask about a room")
	k.press("doc-42\t" + hashOfA + " \tb=" + hashOfB + "\r")
	k.await("Replica b misapplied event a:4; compared only the lineages of a:10 and b:10, from the start, without c")
	Equal(t, "the answer's address", browser.Run(t, k.tab, chromedp.Evaluate[string]("location.href")), s.root+"bisect?room=doc-42&hash="+hashOfA+"&hash=b%3D"+hashOfB+"&as-of=2026-03-01T02%3A54%3A50Z")

	k.follow(`a[href="./ask"]`, "Ask about a room")
	k.press("doc-42")
	k.follow(`button[name="live"]`, "Replica b misapplied event a:4")
	Equal(t, "the address of --live", browser.Run(t, k.tab, chromedp.Evaluate[string]("location.href")), s.root+"bisect?room=doc-42&live=true")
}

func TestABrowserSignsInOverTLSUntilItsCookieExpires(t *testing.T) {
	s := startWithTLS(t)
	k := keyboard{t, browser.Start(t, chromedp.IgnoreCertErrors)}
	browser.Run(t, k.tab, chromedp.Navigate(s.root+"bisect?room=doc-42"))
	k.await("Sign in")
	k.press(lastingToken + "\r")
	k.await("Replica b misapplied event a:4")
	cookie := Must(chromedp.Call(k.tab, network.GetCookies, network.GetCookiesParams{})).Cookies[0]
	life := time.Until(time.Unix(int64(cookie.Expires), 0)).Round(time.Hour)
	Equal(t, "secure, kept from scripts, and its life", []any{cookie.Secure, cookie.HTTPOnly, life}, []any{true, true, 30 * 24 * time.Hour})

	Must(chromedp.Call(k.tab, network.DeleteCookies, network.DeleteCookiesParams{Name: cookie.Name, URL: s.root})) // as the browser then does
	k.follow(`a[href^="show"]`, "Sign in")
	k.press(lastingToken + "\r")
	k.await("Event a:4")
}

func TestABrowserBehindAProxyNeedsNoTokenAndIsLoggedByName(t *testing.T) {
	s := startBehindProxy(t)
	k := keyboard{t, browser.Start(t)}
	browser.Run(t, k.tab, chromedp.Navigate(s.root))
	k.await("Incidents")
	k.follow(`a[href="./ask"]`, "Ask about a room")
	k.press("doc-42\t" + hashOfA + "\t" + hashOfB + "\r") // which takes two redirects
	k.await("Replica b misapplied event a:4; compared only the lineages of a:10 and b:10, from the start, without c")
	k.follow(`a[href^="show"]`, "Event a:4")
	k.follow(`.top a[href="./"]`, "Incidents")
	Equal(t, "the log names the reader", regexp.MustCompile(`who=kim .*action=read room=doc-42`).Match(Must(os.ReadFile(s.log))), true)
}
