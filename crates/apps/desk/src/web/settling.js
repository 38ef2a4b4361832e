// A button that sends or erases takes no click in its first second on the screen, since the click
// was meant for whatever was there before. The style sheet does that for any that is new. Here one
// that has only been drawn afresh is let off, and one that has moved or changed its meaning is not.

const graveButtons = () => all(".grave");
const settle = (button) => button.getAnimations().forEach((animation) => animation.finish());

// Runs a change of the page.
function unsettling(change) {
  const place = (button) => meaning(button) + JSON.stringify(button.getBoundingClientRect());
  const settled = graveButtons().filter((button) => !button.getAnimations().length).map(place);
  list.steadying(change);
  for (const button of graveButtons()) {
    if (settled.includes(place(button))) {
      settle(button);
    } else {
      button.classList.remove("grave");
      button.getAnimations();
      button.classList.add("grave");
    }
  }
}

// Whoever types in the reply box knows what is in it.
document.addEventListener("input", ({ target, isTrusted }) => isTrusted && target.id === "reply-text" && settle(one("#send")));

// A click that falls through must not take the focus from a box, or what is typed next would run as shortcuts.
document.addEventListener("mousedown", (event) => event.target.matches(".row:has(.grave)") && event.preventDefault());
